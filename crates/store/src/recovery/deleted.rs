//! Finding the deleted pages in an index that was made from the log alone, in a folder of format 10 that has lost its inventories.
//!
//! Its records name no holes, and compaction has removed those that deleted pages. Only the hashes
//! tell then: the last commit has that of the accounts, and each account that of its storage. Pages are
//! dropped only if the rest of their tree has that hash, so this can fail, but cannot be wrong.

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::debts::interrupted;
use crate::Result;
use crate::index::{Cell, Undo, Without, pages_under};
use crate::shared::Shared;

/// So many choices are tried for a tree. That is every choice among 20 pages, or any one among a million.
const MAX_TRIES: usize = 1 << 20;

/// A try hashes every branch above the chosen pages, which chosen keys can make hundreds. So this bounds it too.
const MAX_HASHES: usize = 8 * MAX_TRIES;

/// After so many hashes it asks whether to go on.
const STEP_HASHES: usize = 1 << 16;

pub(super) struct Search<'a> {
    pub shared: &'a Shared,
    /// Only pages in the files before this one can have come back. Without it, none can.
    pub doubtful_before: Option<u32>,
    pub go_on: &'a dyn Fn() -> bool,
}

impl Search<'_> {
    /// Drops the pages without which `tree` has `root`. Returns whether it then has that root.
    pub(super) fn settle(&self, tree: Tree, root: B256) -> Result<bool> {
        let Some(deleted) = self.find(tree, root)? else { return Ok(false) };
        for path in &deleted {
            self.shared.index.write().set(tree, path, Cell::Empty, Undo::Replace);
        }
        Ok(true)
    }

    /// Tries the choices among the older pages of `tree`, the smallest first.
    fn find(&self, tree: Tree, root: B256) -> Result<Option<Vec<Path>>> {
        let index = self.shared.index.read();
        let mut older = Vec::new();
        pages_under(&index, (tree, Path::ROOT), index.root(tree), |page| {
            if page.stored.records().all(|record| Some(record.start.file) < self.doubtful_before) {
                older.push(page.path);
            }
        });
        let mut without = Without::new(&index, tree);
        let mut choice = Vec::new();
        for _ in 0..MAX_TRIES {
            let steps = without.hashes / STEP_HASHES;
            let paths = Vec::from_iter(choice.iter().map(|at| older[*at]));
            if without.root(&paths) == Some(root) {
                return Ok(Some(paths));
            }
            if choice.len() == older.len() || without.hashes >= MAX_HASHES {
                break;
            }
            if without.hashes / STEP_HASHES > steps && !(self.go_on)() {
                return Err(interrupted());
            }
            next_choice(&mut choice, older.len());
        }
        Ok(None)
    }
}

/// Goes on to the next ascending choice among `count` indexes: one of the same size, or else the first that is larger.
fn next_choice(choice: &mut Vec<usize>, count: usize) {
    let size = choice.len();
    match (0..size).rfind(|at| choice[*at] + size - at < count) {
        Some(at) => {
            let first = choice[at] + 1;
            choice.truncate(at);
            choice.extend(first..first + size - at);
        }
        None => *choice = Vec::from_iter(0..=size),
    }
}
