//! The block log and the header log, as the threads that serve peers see it.
//!
//! The log may have blocks of a chain that was given up. So only the ancestors of a header that the caller
//! trusts can be read.

use std::ops::Range;
use std::sync::{Arc, Weak};

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, Header, TrustedHeader, ancestors};
use parking_lot::RwLock;

use super::reader::Published;
use crate::header_log::HEADER_FILE_BYTES;
use crate::shared::Shared;
use crate::{OpenBlock, SavedBlock};

/// A handle to a store's saved blocks. It does not keep the store open, and has none once that is closed.
#[derive(Clone, Debug, Default)]
pub struct OldBlocks {
    shared: Weak<Shared>,
    published: Weak<RwLock<Published>>,
}

impl OldBlocks {
    pub(super) fn new(shared: &Arc<Shared>, published: &Arc<RwLock<Published>>) -> Self {
        Self { shared: Arc::downgrade(shared), published: Arc::downgrade(published) }
    }

    /// The header of root `number`, if that is held. It may be of a chain that was given up.
    pub fn held_header(&self, number: u64) -> Option<TrustedHeader> {
        let published = self.published.upgrade()?;
        let held = &published.read().held;
        let at = held.binary_search_by_key(&number, |(header, _)| header.number).ok()?;
        Some(held[at].0.clone())
    }

    /// The parent hash of the block with this `number` and `hash`, if it is saved or its root is held.
    pub fn parent_of(&self, number: u64, hash: B256) -> Option<B256> {
        match self.held_header(number) {
            Some(held) if held.hash() == hash => Some(held.parent),
            _ => self.shared.upgrade()?.blocks.parent_of(number, hash),
        }
    }

    /// The header of `newest` and those before it, `count` at most, oldest first. The header log is read for each
    /// that the caller has not `in_memory`.
    pub fn headers(
        &self,
        newest: BlockRef,
        count: usize,
        in_memory: impl Fn(BlockRef) -> Option<Header>,
    ) -> Vec<Header> {
        let shared = self.shared.upgrade();
        let mut logged = shared.as_ref().map(|shared| shared.headers.cursor());
        ancestors(newest, count, |block| {
            in_memory(block).or_else(|| logged.as_mut()?.get(block.number))
        })
    }

    /// Whether the header log says that the block of `header` has led from its parent's state to its root here.
    pub fn has_checked(&self, header: &Header) -> bool {
        let logged = self.shared.upgrade().and_then(|it| it.headers.cursor().logged(header.number));
        logged.is_some_and(|logged| logged.is_checked && logged.header == *header)
    }

    /// Whether the disk has room for two more files of headers, beside all that the store may grow to within its limit.
    pub fn has_room_for_headers(&self) -> bool {
        let Some(shared) = self.shared.upgrade() else { return false };
        let disk_use = self.published.upgrade().and_then(|published| published.read().disk_use);
        let growth_bytes = disk_use.map_or(0, |it| it.limit_bytes.saturating_sub(it.bytes));
        let needed_bytes = growth_bytes.saturating_add(2 * HEADER_FILE_BYTES);
        shared.log.folder().free_bytes().is_none_or(|free_bytes| free_bytes >= needed_bytes)
    }

    /// The numbers of the retained blocks that parent hashes lead to from `child`.
    pub fn before(&self, child: &Header) -> Range<u64> {
        let first = self.shared.upgrade().and_then(|shared| shared.blocks.oldest_ancestor(child));
        first.unwrap_or(child.number)..child.number
    }

    /// Block `number`, if it is one of those and can be read.
    pub fn read(&self, number: u64, child: &Header) -> Option<SavedBlock> {
        self.shared.upgrade()?.blocks.ancestor(number, child)
    }

    /// The same, to be read in parts.
    pub fn open(&self, number: u64, child: &Header) -> Option<OpenBlock> {
        self.shared.upgrade()?.blocks.open_ancestor(number, child)
    }
}
