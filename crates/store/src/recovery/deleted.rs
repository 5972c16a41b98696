//! Finding the deleted pages in an index that was made from the log alone, in a folder of format 10 that has lost its inventories.
//!
//! Its records name no holes, and compaction has removed those that deleted pages. Only the hashes
//! tell then: the last commit has that of the accounts, and each account that of its storage. Pages are
//! dropped only if the rest of their tree has that hash, so this can fail, but cannot be wrong.

use std::collections::BTreeSet;
use std::iter;

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::debts::interrupted;
use super::inventory::listed_in_damaged_inventories;
use crate::Result;
use crate::files::LogPosition;
use crate::index::{Cell, IndexedPage, Undo, Without, pages_under};
use crate::shared::Shared;

/// So many choices of scattered pages are tried for a tree. That is every choice among 20 pages, or any one among a million.
const MAX_TRIES: usize = 1 << 20;

/// A try hashes every branch above the chosen pages, which chosen keys can make hundreds. So this bounds it too.
const MAX_HASHES: usize = 8 * MAX_TRIES;

/// After so many hashes it asks whether to go on.
const STEP_HASHES: usize = 1 << 16;

pub(super) struct Search<'a> {
    shared: &'a Shared,
    /// Only pages in the files before this one can have come back. Without it, none can.
    doubtful_before: Option<u32>,
    /// The records that seem live by what is left of the inventories, once a tree has needed that.
    listed: Option<BTreeSet<LogPosition>>,
    go_on: &'a dyn Fn() -> bool,
}

impl<'a> Search<'a> {
    pub(super) fn new(
        shared: &'a Shared,
        doubtful_before: Option<u32>,
        go_on: &'a dyn Fn() -> bool,
    ) -> Self {
        Self { shared, doubtful_before, listed: None, go_on }
    }

    /// Drops the pages without which `tree` has `root`. Returns whether it then has that root.
    pub(super) fn settle(&mut self, tree: Tree, root: B256) -> Result<bool> {
        let Some(deleted) = self.find(tree, root)? else { return Ok(false) };
        for path in &deleted {
            self.shared.index.write().set(tree, path, Cell::Empty, Undo::Replace);
        }
        Ok(true)
    }

    /// Tries choices among the older pages of `tree`.
    fn find(&mut self, tree: Tree, root: B256) -> Result<Option<Vec<Path>>> {
        let index = self.shared.index.read();
        let mut older = Vec::new();
        pages_under(&index, (tree, Path::ROOT), index.root(tree), |page| {
            if page.stored.records().all(|record| Some(record.start.file) < self.doubtful_before) {
                older.push(page);
            }
        });
        let none = BTreeSet::new();
        let found = self.find_near(&none, &older, Without::new(&index, tree), root)?;
        if found.is_some() || older.is_empty() {
            return Ok(found);
        }
        let listed = match self.listed.take() {
            Some(listed) => listed,
            None => listed_in_damaged_inventories(&self.shared.log, self.go_on)?,
        };
        let listed = self.listed.insert(listed);
        if listed.is_empty() {
            return Ok(None);
        }
        let is_unlisted = |at: &usize| !listed.contains(&older[*at].stored.base().start);
        let unlisted = (0..older.len()).filter(is_unlisted).collect();
        self.find_near(&unlisted, &older, Without::new(&index, tree), root)
    }

    /// Tries the choices of indexes into `older` that differ little from `guess`.
    fn find_near(
        &self,
        guess: &BTreeSet<usize>,
        older: &[IndexedPage],
        mut without: Without<'_>,
        root: B256,
    ) -> Result<Option<Vec<Path>>> {
        for difference in choices(older.len()).map(BTreeSet::from_iter) {
            let steps = without.hashes / STEP_HASHES;
            let choice = guess.symmetric_difference(&difference);
            let paths = Vec::from_iter(choice.map(|at| older[*at].path));
            if without.root(&paths) == Some(root) {
                return Ok(Some(paths));
            }
            if without.hashes >= MAX_HASHES {
                break;
            }
            if without.hashes / STEP_HASHES > steps && !(self.go_on)() {
                return Err(interrupted());
            }
        }
        Ok(None)
    }
}

/// Choices among `count` indexes, the smallest first. Then every run of neighbours, which is what deleting a
/// range of keys empties.
fn choices(count: usize) -> impl Iterator<Item = Vec<usize>> {
    let any = iter::successors(Some(Vec::new()), move |choice| {
        (choice.len() < count).then(|| next_choice(choice, count))
    });
    let runs_of = move |len| (0..=count - len).map(move |first| Vec::from_iter(first..first + len));
    any.take(MAX_TRIES).chain((2..=count).flat_map(runs_of))
}

/// The next ascending choice among `count` indexes: one of the same size, or else the first that is larger.
fn next_choice(choice: &[usize], count: usize) -> Vec<usize> {
    let size = choice.len();
    match (0..size).rfind(|at| choice[*at] + size - at < count) {
        Some(at) => {
            let first = choice[at] + 1;
            choice[..at].iter().copied().chain(first..first + size - at).collect()
        }
        None => Vec::from_iter(0..=size),
    }
}
