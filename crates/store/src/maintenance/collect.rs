//! Collecting code that nothing names, by mark and sweep.
//!
//! A collection that begins at some version marks the code of every account that it finds. Until it
//! ends, each write marks the code that it adds, and the code that accounts begin or cease to
//! name by it. Code that stays unmarked is thus named by no version since the
//! beginning. It is dropped once no view of an earlier version is left. The next collection need not
//! wait for that, so the store always knows fairly well how much of its code is garbage.
//!
//! Blocks carry the code that they newly name. If a heal brings back an account whose code has been
//! dropped, that is a debt like any other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;
use larkspur_trie::{Account, EMPTY_CODE};
use twox_hash::XxHash3_64;

use crate::Result;
use crate::code::code_bytes;
use crate::files::Location;
use crate::index::{Version, Walk};
use crate::meta::Meta;
use crate::shared::READ_TOGETHER;
use crate::write::{Changes, Durability, Writer};

/// Code is collected when what may be unnamed is a 64th of the store. A collection reads all
/// accounts.
const RELEASED_CODE_DIVISOR: u64 = 64;

/// It is also collected when that may take a quarter of the memory for history.
const RELEASED_MEMORY_DIVISOR: u64 = 4;

/// About the memory that an unnamed code takes, in the index and here, however small it is.
const CODE_MEMORY_BYTES: u64 = 200;

/// The collections that are under way.
#[derive(Debug, Default)]
pub(super) struct Collector {
    marking: Option<Marking>,
    /// Those that have marked everything, oldest first.
    waiting: VecDeque<Collection>,
    /// See [`Self::take_flat_bytes`].
    flat_bytes: u64,
}

/// A collection that has still to read some accounts.
#[derive(Debug)]
struct Marking {
    collection: Collection,
    /// The flat size when it began, with the code that it will find to be unnamed.
    flat_bytes: u64,
    walk: Walk,
    named: Named,
}

/// The code that has been found to be named, which may be millions. So only eight bytes are kept of each,
/// drawn with the store's salt. Should two ever agree, an unnamed code would merely stay.
#[derive(Debug)]
struct Named {
    salt: u64,
    marks: BTreeSet<u64>,
}

impl Named {
    fn mark_of(&self, code: &B256) -> u64 {
        XxHash3_64::oneshot_with_seed(self.salt, code.as_slice())
    }

    fn insert(&mut self, code: B256) {
        self.marks.insert(self.mark_of(&code));
    }

    fn contains(&self, code: &B256) -> bool {
        self.marks.contains(&self.mark_of(code))
    }
}

/// One collection.
#[derive(Debug, Default)]
pub(super) struct Collection {
    /// The version that must be the oldest before it can sweep.
    pub began_at: Version,
    /// Its part of [`Meta::released_code_bytes`] and of [`Meta::released_codes`].
    released_bytes: u64,
    released_codes: u64,
    /// The code that it has not marked, each with the record that it had then.
    unnamed: BTreeMap<B256, Location>,
    /// The size of that code, and of those records.
    unnamed_bytes: u64,
    pub record_bytes: u64,
}

impl Collection {
    fn memory_bytes(&self) -> u64 {
        self.unnamed.len() as u64 * CODE_MEMORY_BYTES
    }

    fn insert(&mut self, hash: B256, record: Location) {
        self.unnamed.insert(hash, record);
        self.unnamed_bytes += code_bytes(record);
        self.record_bytes += record.bytes();
    }

    fn remove(&mut self, hash: &B256) {
        if let Some(record) = self.unnamed.remove(hash) {
            self.unnamed_bytes -= code_bytes(record);
            self.record_bytes -= record.bytes();
        }
    }
}

impl Collector {
    /// Marks about `marked_bytes` of accounts if that is due, and sweeps what can be swept, with a commit of
    /// about `bytes` at most. Returns whether it may have more to do at once.
    pub(super) fn step(
        &mut self,
        writer: &mut Writer,
        marked_bytes: u64,
        bytes: u64,
    ) -> Result<bool> {
        self.mark_written(writer);
        let has_work = self.marking.is_some() || !self.waiting.is_empty() || self.is_due(writer);
        // Code that none of the accounts names may be named by one that is lost.
        if has_work && writer.is_set_back() {
            return Ok(false);
        }
        if self.marking.is_none() && self.is_due(writer) {
            self.begin(writer);
        }
        if let Some(mut marking) = self.marking.take() {
            marking.mark(writer, marked_bytes)?;
            if marking.walk.is_done() {
                self.list_unnamed(marking, writer);
            } else {
                self.marking = Some(marking);
            }
        }
        let has_swept = self.sweep(writer, bytes)?;
        if self.marking.is_none() && self.waiting.is_empty() {
            *writer.named_codes() = None;
        }
        Ok(has_swept || self.marking.is_some())
    }

    /// The same among provisional writes, and only if unnamed code may take half of the memory for history.
    /// That frees no room, and the base keeps its code: an opening stops short of the commits that drop any.
    pub(super) fn step_for_memory(&mut self, writer: &mut Writer, bytes: u64) -> Result<bool> {
        let memory_bytes = writer.meta().released_codes * CODE_MEMORY_BYTES;
        if memory_bytes <= writer.options().history_bytes as u64 / 2
            || writer.meta().position.is_returning()
        {
            return Ok(false);
        }
        // An opening could not hold the base again, so this waits until it is held no more.
        if writer.expire() < writer.version() {
            return Ok(false);
        }
        self.step(writer, bytes, bytes)
    }

    /// The collections that wait for earlier roots to go, oldest first.
    pub(super) fn waiting(&self) -> impl Iterator<Item = &Collection> {
        self.waiting.iter()
    }

    /// The memory that unnamed code takes for the sake of earlier roots.
    pub(super) fn memory_bytes(&self) -> u64 {
        self.waiting().map(Collection::memory_bytes).sum()
    }

    /// The oldest version that can be held if that may be only `bytes`.
    pub(super) fn oldest_within(&self, bytes: u64) -> Version {
        let mut used_bytes = 0;
        for collection in self.waiting.iter().rev() {
            used_bytes += collection.memory_bytes();
            if used_bytes > bytes {
                return collection.began_at;
            }
        }
        0
    }

    /// A flat size that the state has now or had lately, and no more than that. It takes all released
    /// code to be unnamed until a collection has shown otherwise, and then has the true size once.
    pub(super) fn take_flat_bytes(&mut self, meta: &Meta) -> u64 {
        // During a download no code is known to be unnamed.
        let released_bytes = if meta.gaps.is_empty() { self.unexamined(meta).0 } else { 0 };
        let least_bytes = self.most_flat_bytes(meta).saturating_sub(released_bytes);
        least_bytes.max(std::mem::take(&mut self.flat_bytes))
    }

    /// The size of the leaves, and of the code that is not known to be unnamed.
    fn most_flat_bytes(&self, meta: &Meta) -> u64 {
        let unnamed_bytes: u64 = self.waiting().map(|it| it.unnamed_bytes).sum();
        meta.stored_bytes.saturating_sub(meta.swept_code_bytes + unnamed_bytes)
    }

    /// The size and the number of the released codes that no collection has finished looking for.
    fn unexamined(&self, meta: &Meta) -> (u64, u64) {
        let bytes: u64 = self.waiting().map(|it| it.released_bytes).sum();
        let codes: u64 = self.waiting().map(|it| it.released_codes).sum();
        (meta.released_code_bytes.saturating_sub(bytes), meta.released_codes.saturating_sub(codes))
    }

    fn is_due(&self, writer: &Writer) -> bool {
        let options = writer.options();
        let (bytes, codes) = self.unexamined(writer.meta());
        let enough_bytes =
            (writer.space().live_bytes() / RELEASED_CODE_DIVISOR).max(options.file_bytes / 4);
        let enough_codes =
            options.history_bytes as u64 / RELEASED_MEMORY_DIVISOR / CODE_MEMORY_BYTES;
        // While accounts are still to come, code that none names yet is not garbage.
        (bytes > enough_bytes || codes > enough_codes) && writer.meta().gaps.is_empty()
    }

    fn begin(&mut self, writer: &mut Writer) {
        *writer.named_codes() = Some(B256Set::default());
        writer.forget_released();
        let (released_bytes, released_codes) = self.unexamined(writer.meta());
        let began_at = writer.version();
        self.marking = Some(Marking {
            collection: Collection {
                began_at,
                released_bytes,
                released_codes,
                ..Collection::default()
            },
            flat_bytes: self.most_flat_bytes(writer.meta()),
            walk: Walk::accounts(B256::ZERO),
            named: Named { salt: writer.shared().log.salt(), marks: BTreeSet::new() },
        });
    }

    /// Marks, in every collection, the code that writes have named since the last step.
    fn mark_written(&mut self, writer: &mut Writer) {
        let Some(named) = writer.named_codes() else { return };
        for hash in std::mem::take(named) {
            for collection in &mut self.waiting {
                collection.remove(&hash);
            }
            if let Some(marking) = &mut self.marking {
                marking.named.insert(hash);
            }
        }
    }

    /// Ends the marking. Code that an earlier collection will sweep is left to that one.
    fn list_unnamed(&mut self, marking: Marking, writer: &Writer) {
        let Marking { mut collection, flat_bytes, named, .. } = marking;
        for (hash, record) in writer.shared().index.read().codes().iter() {
            if !named.contains(hash) && !self.waiting().any(|it| it.unnamed.contains_key(hash)) {
                collection.insert(*hash, *record);
            }
        }
        self.flat_bytes = flat_bytes.saturating_sub(collection.unnamed_bytes);
        self.waiting.push_back(collection);
    }

    /// Drops some of the code that no view can name any more. Returns whether there was any.
    fn sweep(&mut self, writer: &mut Writer, bytes: u64) -> Result<bool> {
        let oldest = writer.expire();
        let mut meta = writer.meta().clone();
        let mut dropped_codes = Vec::new();
        let most_codes = bytes as usize / size_of::<B256>() + 1;
        let mut has_swept = false;
        while dropped_codes.len() < most_codes
            && let Some(collection) = self.waiting.front_mut().filter(|it| it.began_at <= oldest)
        {
            has_swept = true;
            if let Some(hash) = collection.unnamed.keys().next().copied() {
                collection.remove(&hash);
                // Mending may have dropped it since.
                if let Some(record) = writer.shared().index.read().codes().get(&hash) {
                    meta.swept_code_bytes += code_bytes(*record);
                    dropped_codes.push(hash);
                }
            } else {
                meta.released_code_bytes =
                    meta.released_code_bytes.saturating_sub(collection.released_bytes);
                meta.released_codes = meta.released_codes.saturating_sub(collection.released_codes);
                self.waiting.pop_front();
            }
        }
        if has_swept {
            writer.apply(Changes { dropped_codes, ..Changes::default() }, meta, Durability::Now)?;
        }
        Ok(has_swept)
    }
}

impl Marking {
    /// Marks the code of about `bytes` of account pages.
    fn mark(&mut self, writer: &Writer, mut bytes: u64) -> Result<()> {
        while !self.walk.is_done() && bytes > 0 {
            let limit = READ_TOGETHER.min(bytes as usize / writer.options().page_bytes + 1);
            let pages = self.walk.next_pages(&writer.shared().index.read(), limit);
            bytes = bytes.saturating_sub(pages.iter().map(|page| page.stored.bytes()).sum());
            for raw in writer.shared().read_pages(&pages) {
                let page = raw?.decode()?;
                let codes = page.entries().iter().map(|entry| Account::links(page.value(entry)).1);
                codes.filter(|code| *code != EMPTY_CODE).for_each(|code| self.named.insert(code));
            }
        }
        Ok(())
    }
}
