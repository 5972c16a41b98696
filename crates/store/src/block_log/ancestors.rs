//! Which of the saved blocks lead to each other, for peers that were away.
//!
//! This has a lock of its own, which is never held across a call to the disk. So neither the engine nor a serving
//! thread waits for an append, and no append waits for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_chain::Header;

use super::contents::{Entry, Place};
use super::parts::Checksums;
use crate::files::Location;

/// The checked blocks that are whole and in the log's files, by number.
#[derive(Default)]
pub(super) struct Ancestors(BTreeMap<u64, Link>);

struct Link {
    hash: B256,
    parent: B256,
    /// The number of the oldest that parent hashes lead to from this one.
    oldest: u64,
    location: Location,
    salt: u64,
    /// Set once a part of it has been asked for.
    checksums: Option<Arc<Checksums>>,
}

impl Ancestors {
    /// Takes in the `entries` from number `first` on, given the `salt` of each file.
    pub(super) fn update(
        &mut self,
        first: u64,
        entries: &BTreeMap<u64, Entry>,
        salt: impl Fn(u32) -> u64,
    ) {
        self.0.split_off(&first);
        for (&number, entry) in entries.range(first..).filter(|(_, entry)| !entry.is_empty) {
            let Place::Logged(location) = entry.place else { continue };
            let oldest = self.oldest_before(number, entry.parent).unwrap_or(number);
            let salt = salt(location.start.file);
            self.0.insert(
                number,
                Link {
                    hash: entry.hash,
                    parent: entry.parent,
                    oldest,
                    location,
                    salt,
                    checksums: None,
                },
            );
        }
    }

    pub(super) fn parent_of(&self, number: u64, hash: B256) -> Option<B256> {
        self.0.get(&number).filter(|it| it.hash == hash).map(|it| it.parent)
    }

    fn oldest_before(&self, number: u64, parent: B256) -> Option<u64> {
        self.0.get(&number.checked_sub(1)?).filter(|it| it.hash == parent).map(|it| it.oldest)
    }

    /// The number of the oldest ancestor of `child`, among the newest `retained` blocks.
    pub(super) fn oldest(&self, child: &Header, retained: u64) -> Option<u64> {
        let newest = child.number.max(*self.0.last_key_value()?.0);
        let oldest = self.oldest_before(child.number, child.parent)?;
        let oldest = oldest.max(newest.saturating_add(1).saturating_sub(retained));
        (oldest < child.number).then_some(oldest)
    }

    /// Where block `number` is, and the salt of that file, if it is one of those ancestors.
    pub(super) fn place(
        &self,
        number: u64,
        child: &Header,
        retained: u64,
    ) -> Option<(Location, u64)> {
        let numbers = self.oldest(child, retained)?..child.number;
        self.0
            .get(&number)
            .filter(|_| numbers.contains(&number))
            .map(|link| (link.location, link.salt))
    }

    pub(super) fn checksums(&self, number: u64) -> Option<Arc<Checksums>> {
        self.0.get(&number)?.checksums.clone()
    }

    /// Keeps the `checksums` of block `number`, if that is still at the `place` where they were found.
    pub(super) fn set_checksums(
        &mut self,
        number: u64,
        place: (Location, u64),
        checksums: Arc<Checksums>,
    ) {
        if let Some(link) = self.0.get_mut(&number).filter(|it| (it.location, it.salt) == place) {
            link.checksums = Some(checksums);
        }
    }

    pub(super) fn count(&self) -> u64 {
        self.0.len() as u64
    }
}
