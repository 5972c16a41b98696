//! Collecting code that nothing names, by mark and sweep.
//!
//! A collection that begins at some version marks the code of every account that it finds. While it
//! runs, each write marks the code that it adds, and the code that accounts begin or cease to
//! name by it. Code that stays unmarked is thus named by no version since the
//! beginning. It is dropped once no view of an earlier version is left.
//!
//! Blocks carry the code that they newly name. If a heal brings back an account whose code has been
//! dropped, that is a debt like any other.

use alloy_primitives::map::B256Set;
use larkspur_trie::{Account, EMPTY_CODE};

use crate::Result;
use crate::index::{Version, Walk};
use crate::meta::Meta;
use crate::shared::{READ_TOGETHER, code_bytes};
use crate::write::{Changes, Durability, Writer};

/// One collection.
#[derive(Debug)]
pub(super) struct Collection {
    began_at: Version,
    /// [`Meta::released_code_bytes`] when it began.
    released_bytes: u64,
    walk: Walk,
}

impl Collection {
    pub(super) fn begin(writer: &mut Writer) -> Self {
        *writer.named_codes() = Some(B256Set::default());
        let released_bytes = writer.meta().released_code_bytes;
        Self {
            began_at: writer.version(),
            released_bytes,
            walk: Walk::accounts(Default::default()),
        }
    }

    /// The version that must be the oldest before it can sweep.
    pub(super) fn began_at(&self) -> Version {
        self.began_at
    }

    pub(super) fn is_marking(&self) -> bool {
        !self.walk.is_done()
    }

    /// Marks the code of about `bytes` of account pages.
    pub(super) fn mark(&mut self, writer: &mut Writer, mut bytes: u64) -> Result<()> {
        while self.is_marking() && bytes > 0 {
            let limit = READ_TOGETHER.min(bytes as usize / writer.options().page_bytes + 1);
            let pages = self.walk.next_pages(&writer.shared().index.read(), limit);
            bytes = bytes.saturating_sub(pages.iter().map(|page| page.stored.bytes()).sum());
            for raw in writer.shared().clone().read_pages(&pages) {
                let page = raw?.decode()?;
                let codes = page.entries().iter().map(|entry| Account::links(page.value(entry)).1);
                writer
                    .named_codes()
                    .get_or_insert_default()
                    .extend(codes.filter(|code| *code != EMPTY_CODE));
            }
        }
        Ok(())
    }

    /// Whether it has marked everything, and no view older than itself is left.
    pub(super) fn can_sweep(&self, oldest: Version) -> bool {
        !self.is_marking() && oldest >= self.began_at
    }

    pub(super) fn sweep(self, writer: &mut Writer) -> Result<()> {
        let named = writer.named_codes().take().expect("writes have marked code since it began");
        let index = writer.shared().index.read();
        let mut dropped_codes =
            Vec::from_iter(index.codes().keys().filter(|hash| !named.contains(*hash)).copied());
        let dropped_bytes: u64 =
            dropped_codes.iter().map(|hash| code_bytes(index.codes()[hash])).sum();
        drop(index);
        dropped_codes.sort_unstable();
        let released_code_bytes =
            writer.meta().released_code_bytes.saturating_sub(self.released_bytes);
        let swept_code_bytes = writer.meta().swept_code_bytes + dropped_bytes;
        let meta = Meta { released_code_bytes, swept_code_bytes, ..writer.meta().clone() };
        writer.apply(Changes { dropped_codes, ..Changes::default() }, meta, Durability::Now)?;
        Ok(())
    }
}
