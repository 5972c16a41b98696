//! What a mending or a repair tells the operator.

use std::fmt;

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::loss::Loss;

/// A report names at most this many lost pages, and as many faults in the index.
const NAMED: usize = 4;

/// What a repair found. Its display is a sentence for the operator.
#[derive(Clone, Debug, Default)]
pub struct Repair {
    /// Whether all of the store was read, so that no other damage is left.
    pub has_read_all: bool,
    /// The pages that are gone, or have gone back to an earlier version.
    pub lost_pages: Vec<(Tree, Path)>,
    /// The code that is gone.
    pub lost_codes: Vec<B256>,
    /// The size of those records.
    pub lost_bytes: u64,
    /// What else was wrong. Nothing says which pages and code that has cost.
    pub log_damage: Vec<String>,
    /// The number of the block whose kept state the store has gone back to, if it has.
    pub went_back_to: Option<u64>,
}

impl Repair {
    pub(crate) fn of(loss: &Loss) -> Self {
        Self {
            lost_pages: loss.pages.iter().map(|page| (page.tree, page.path)).collect(),
            lost_codes: loss.codes.iter().map(|(hash, _)| *hash).collect(),
            lost_bytes: loss.records().map(|record| record.bytes()).sum(),
            ..Self::default()
        }
    }
}

impl fmt::Display for Repair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lost_pages, lost_codes, lost_bytes, log_damage, .. } = self;
        write!(
            f,
            "lost {} pages and {} codes, {lost_bytes} bytes in all",
            lost_pages.len(),
            lost_codes.len()
        )?;
        if let Some(number) = self.went_back_to {
            write!(f, "; went back to its state at block {number}")?;
        }
        for (tree, path) in lost_pages.iter().take(NAMED) {
            match tree {
                Tree::Accounts => write!(f, "; the accounts under {path:?}")?,
                Tree::Storage(account) => write!(f, "; the slots of {account} under {path:?}")?,
            }
        }
        log_damage.iter().take(NAMED).try_for_each(|damage| write!(f, "; {damage}"))?;
        match lost_pages.len().saturating_sub(NAMED) + log_damage.len().saturating_sub(NAMED) {
            0 => Ok(()),
            more => write!(f, "; and {more} more"),
        }
    }
}
