//! Which leaves each block changed, and to which version.
//!
//! A change takes about 40 bytes, and holds no key or value: those follow from its numbers.

use alloy_primitives::map::HashMap;

/// Something that a block can change, by its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Leaf {
    /// An account's nonce and balance.
    Account(u32),
    /// A contract as a whole: it is destroyed, or comes back. Its version is its code's number.
    Contract(u32),
    /// A contract's slot.
    Slot(u32, u32),
}

impl Leaf {
    /// The account that it is, or belongs to.
    pub fn account(self) -> u32 {
        match self {
            Self::Account(account) | Self::Contract(account) | Self::Slot(account, _) => account,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Change {
    pub leaf: Leaf,
    pub block: u32,
    /// `None` if the leaf is removed.
    pub version: Option<u32>,
    /// Where the leaf's change before this one is. Its first change points to itself.
    previous: u32,
}

#[derive(Clone, Default)]
pub(super) struct History {
    /// In the order of their blocks.
    changes: Vec<Change>,
    newest: HashMap<Leaf, u32>,
}

impl History {
    pub(super) fn record(&mut self, leaf: Leaf, block: u32, version: Option<u32>) {
        let at = self.changes.len() as u32;
        let previous = self.newest.insert(leaf, at).unwrap_or(at);
        self.changes.push(Change { leaf, block, version, previous });
    }

    /// The last change to `leaf` in `block` or before.
    pub(super) fn last(&self, leaf: Leaf, block: u32) -> Option<Change> {
        let mut at = *self.newest.get(&leaf)?;
        loop {
            let change = self.changes[at as usize];
            if change.block <= block {
                return Some(change);
            }
            at = Some(change.previous).filter(|previous| *previous != at)?;
        }
    }

    /// The changes of the blocks from `first` to `last`.
    pub(super) fn between(&self, first: u32, last: u32) -> &[Change] {
        let changes = &self.changes[..self.changes.partition_point(|change| change.block <= last)];
        &changes[changes.partition_point(|change| change.block < first)..]
    }
}
