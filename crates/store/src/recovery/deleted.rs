//! Finding the deleted pages in an index that was made from the log alone, without the last inventories.
//!
//! Cleaning removes the record that deleted a page, while the page may stay in an older file. Only the hashes
//! tell then: the last commit has that of the accounts, and each account that of its storage. Pages are
//! dropped only if the rest of their tree has that hash, so this can fail, but cannot be wrong.

use alloy_primitives::B256;
use larkspur_trie::{Account, EMPTY_ROOT, Path, Tree};

use super::audit::Contents;
use super::debts::interrupted;
use crate::Result;
use crate::index::{Cell, Undo, Walk, Without, pages_under};
use crate::pages::{Page, Piece, RawPage, hash_leaves};
use crate::shared::Shared;

/// So many choices are tried for a tree. That is every choice among 20 pages, or any one among a million.
const MAX_TRIES: usize = 1 << 20;

/// A try hashes every branch above the chosen pages, which chosen keys can make hundreds. So this bounds it too.
const MAX_HASHES: usize = 8 * MAX_TRIES;

/// After so many hashes it asks whether to go on.
const STEP_HASHES: usize = 1 << 16;

/// Drops deleted pages until the accounts have `root`, and each storage tree the root that its account names.
/// It stops at the first tree for which that fails, since only a heal can make the store complete then.
/// The trees of accounts that are gone or name no storage are left to become orphans.
/// Returns the size of the leaves that it has dropped.
pub(super) fn drop_deleted(
    shared: &Shared,
    unbroken_from: u32,
    root: B256,
    go_on: &dyn Fn() -> bool,
) -> Result<u64> {
    let mut search = Search { shared, unbroken_from, go_on, dropped_bytes: 0 };
    if !search.settle(Tree::Accounts, root)? {
        return Ok(0);
    }
    let mut walk = Walk::accounts(B256::ZERO);
    while !walk.is_done() {
        if !go_on() {
            return Err(interrupted());
        }
        let of_page = |_: &_, raw: Result<RawPage>| roots_of_pages(shared, &raw?.decode()?);
        for (tree, root) in shared.map_pages(&mut walk, of_page)?.into_iter().flatten() {
            if !search.settle(tree, root)? {
                return Ok(search.dropped_bytes);
            }
        }
    }
    Ok(search.dropped_bytes)
}

/// The trees with pages that the accounts of `page` name, each with the root that those pages should have.
fn roots_of_pages(shared: &Shared, page: &Page) -> Result<Vec<(Tree, B256)>> {
    let mut roots = Vec::new();
    for entry in page.entries() {
        let tree = Tree::Storage(entry.key);
        let (root, _) = Account::links(page.value(entry));
        if root == EMPTY_ROOT || shared.index.read().root(tree) == Cell::Empty {
            continue;
        }
        let is_inline = entry.inline_bytes() > 0 && {
            let slots = Page::of_inline(page.inline(entry))?;
            hash_leaves(&[Piece::whole(&slots)])[0].hash() == root
        };
        roots.push((tree, if is_inline { EMPTY_ROOT } else { root }));
    }
    Ok(roots)
}

struct Search<'a> {
    shared: &'a Shared,
    /// No file is missing from this one on, so replay has met every record that deleted a page there.
    unbroken_from: u32,
    go_on: &'a dyn Fn() -> bool,
    dropped_bytes: u64,
}

impl Search<'_> {
    /// Drops the pages without which `tree` has `root`. Returns whether it has found them.
    fn settle(&mut self, tree: Tree, root: B256) -> Result<bool> {
        let deleted =
            if root == EMPTY_ROOT { Some(vec![Path::ROOT]) } else { self.find(tree, root)? };
        let Some(deleted) = deleted else { return Ok(false) };
        for path in &deleted {
            self.dropped_bytes += self.bytes_under(tree, path)?;
            self.shared.index.write().set(tree, path, Cell::Empty, Undo::Replace);
        }
        Ok(true)
    }

    /// The size of the leaves under `path`.
    fn bytes_under(&self, tree: Tree, path: &Path) -> Result<u64> {
        let index = self.shared.index.read();
        let mut pages = Vec::new();
        pages_under(&index, (tree, *path), index.cell(tree, path), |page| pages.push(page));
        let mut bytes = 0;
        for page in &pages {
            bytes += Contents::of(&RawPage::read(&self.shared.log, page)?.decode()?)?.bytes;
        }
        Ok(bytes)
    }

    /// Tries the choices among the older pages of `tree`, the smallest first.
    fn find(&self, tree: Tree, root: B256) -> Result<Option<Vec<Path>>> {
        let index = self.shared.index.read();
        let mut older = Vec::new();
        pages_under(&index, (tree, Path::ROOT), index.root(tree), |page| {
            if page.stored.records().all(|record| record.start.file < self.unbroken_from) {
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
