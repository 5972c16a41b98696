//! Recent changes, in memory and by version: how held roots stay readable without rewriting pages.
//!
//! Versions are only ever added, and a reader ignores those after its own, so what a view reads
//! never changes. A branch is kept as patches of its changed children, a fifteenth of its size.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use larkspur_trie::{Branch, Malformed, Tree};
use parking_lot::RwLock;

use crate::changes::{BranchChange, Changes};
use crate::keys::{Position, branch_key};

/// Version zero is the disk itself.
pub(crate) type Version = u32;

/// About what an entry of a map costs beside its history.
const ENTRY_BYTES: usize = 110;

/// What follows each value in a history: its length and its version.
const TRAILER_BYTES: usize = size_of::<u16>() + size_of::<Version>();

/// Every change since the disk was last brought up to date.
#[derive(Debug, Default)]
pub(crate) struct Recent {
    pub leaves: RwLock<BTreeMap<Position, History>>,
    /// By their keys on disk.
    pub branches: RwLock<HashMap<Box<[u8]>, History>>,
    pub wipes: RwLock<BTreeMap<B256, History>>,
}

impl Recent {
    /// Adds a version, and returns about how much memory that took. Locks are held for one entry
    /// at a time, so that a read never waits for a whole block.
    pub(crate) fn add(&self, version: Version, changes: &Changes) -> usize {
        let mut bytes = 0;
        for account in &changes.wipes {
            bytes += self.wipes.write().entry(*account).or_default().push(version, &[]);
        }
        for (at, value) in &changes.leaves {
            bytes += self.leaves.write().entry(*at).or_default().push(version, value);
        }
        for BranchChange { tree, path, patch, .. } in &changes.branches {
            let key = branch_key(*tree, path).as_slice().into();
            bytes += self.branches.write().entry(key).or_default().push(version, patch);
        }
        bytes
    }

    /// The version that last wiped `tree`, as of `version`. Zero if the disk's part still counts.
    pub(crate) fn wiped(&self, tree: Tree, version: Version) -> Version {
        let Some(account) = tree.account().filter(|_| version > 0) else { return 0 };
        let wipes = self.wipes.read();
        let last = wipes.get(&account).and_then(|wipes| wipes.between(0, version).next());
        last.map_or(0, |(wiped, _)| wiped)
    }

    /// The first leaf at or after `from` that any version changes, and its last change as of
    /// `version`, if it has one by then.
    pub(crate) fn next_leaf(&self, from: Position, version: Version) -> Option<RecentLeaf> {
        let leaves = self.leaves.read();
        let (at, history) = leaves.range(from..).next()?;
        let change = history.between(0, version).next();
        Some(RecentLeaf { at: *at, change: change.map(|(made, value)| (made, value.to_vec())) })
    }

    /// Gives `branch` the children that versions `since..=version` set, and returns their mask.
    pub(crate) fn patch(
        &self,
        key: &[u8],
        branch: &mut Branch,
        since: Version,
        version: Version,
    ) -> Result<u16, Malformed> {
        let mut known = 0;
        if let Some(history) = self.branches.read().get(key) {
            for (_, patch) in history.between(since, version) {
                known = branch.fill(patch, known)?;
                if known == Branch::ALL {
                    break;
                }
            }
        }
        Ok(known)
    }
}

/// See [`Recent::next_leaf`].
#[derive(Debug)]
pub(crate) struct RecentLeaf {
    pub at: Position,
    pub change: Option<(Version, Vec<u8>)>,
}

/// One key's values, oldest first, each followed by its length and version, in one allocation.
/// That has no room to spare, since these are most of a node's memory.
#[derive(Debug, Default)]
pub(crate) struct History(Box<[u8]>);

impl History {
    fn push(&mut self, version: Version, value: &[u8]) -> usize {
        let entry = if self.0.is_empty() { ENTRY_BYTES } else { 0 };
        let mut bytes = std::mem::take(&mut self.0).into_vec();
        bytes.reserve_exact(value.len() + TRAILER_BYTES);
        bytes.extend_from_slice(value);
        bytes.extend((value.len() as u16).to_le_bytes());
        bytes.extend(version.to_le_bytes());
        self.0 = bytes.into_boxed_slice();
        entry + value.len() + TRAILER_BYTES
    }

    /// The values of versions `since..=until`, newest first.
    pub(crate) fn between(
        &self,
        since: Version,
        until: Version,
    ) -> impl Iterator<Item = (Version, &[u8])> {
        let mut rest = &self.0[..];
        let newest_first = std::iter::from_fn(move || {
            let (before, version) = rest.split_last_chunk()?;
            let (before, len) = before.split_last_chunk()?;
            let value;
            (rest, value) = before.split_at(before.len() - usize::from(u16::from_le_bytes(*len)));
            Some((Version::from_le_bytes(*version), value))
        });
        newest_first.skip_while(move |(v, _)| *v > until).take_while(move |(v, _)| *v >= since)
    }
}
