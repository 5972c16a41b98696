//! Going through all pages, a few at a time, while the index changes.

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree, nibble};

use super::cell::Cell;
use super::trees::Index;
use crate::Options;
use crate::cores::map_on_all_cores;
use crate::pages::IndexedPage;

/// A walk through fewer branches than this takes about as long as waking the other cores.
const SHARED_OUT_BRANCHES: usize = 1024;

impl IndexedPage {
    pub(crate) fn cell(&self) -> Cell {
        Cell::Page { node: self.node, stored: self.stored }
    }
}

/// A place among the pages of all trees: the accounts first, and then each account's storage.
/// A walk meets every key that is in a page throughout, however pages are split or merged meanwhile.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Walk {
    next: Option<(Tree, B256)>,
    accounts_only: bool,
}

impl Walk {
    /// Through every page.
    pub(crate) fn all() -> Self {
        Self { next: Some((Tree::Accounts, B256::ZERO)), accounts_only: false }
    }

    /// Through the pages of the account tree, from the one that holds `first`.
    pub(crate) fn accounts(first: B256) -> Self {
        Self { next: Some((Tree::Accounts, first)), accounts_only: true }
    }

    /// Through every page from the one of `tree` that holds `first`.
    pub(crate) fn starting_at(tree: Tree, first: B256) -> Self {
        Self { next: Some((tree, first)), accounts_only: false }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.next.is_none()
    }

    /// The next pages, at most `limit` of them.
    pub(crate) fn next_pages(&mut self, index: &Index, limit: usize) -> Vec<IndexedPage> {
        let mut pages = Vec::new();
        self.advance(index, |page| {
            let has_room = pages.len() < limit;
            if has_room {
                pages.push(page);
            }
            has_room
        });
        pages
    }

    /// Passes pages for as long as `visit` returns true. The one that it refuses comes next.
    pub(crate) fn advance(&mut self, index: &Index, mut visit: impl FnMut(IndexedPage) -> bool) {
        let Some((first, key)) = self.next.take() else { return };
        let accounts_only = self.accounts_only;
        let trees =
            index.trees(first).take_while(|(tree, _)| !accounts_only || *tree == Tree::Accounts);
        for (tree, root) in trees {
            let from = if tree == first { Some(&key) } else { None };
            let mut visit = |page: IndexedPage| {
                let is_passed = visit(page);
                if !is_passed {
                    self.next = Some((tree, *page.path.first_key()));
                }
                is_passed
            };
            if !descend(index, (tree, Path::ROOT), root, from, &mut visit) {
                return;
            }
        }
    }
}

/// Shows `visit` every page, on all cores if there are many. Each part of the index has a `T` of its own.
pub(crate) fn fold_pages<T: Default + Send + Sync>(
    index: &Index,
    options: &Options,
    visit: impl Fn(&mut T, IndexedPage) + Sync,
) -> Vec<T> {
    let part_of = |tree: Tree, key: &B256| match tree {
        Tree::Accounts => nibble(key, 0),
        Tree::Storage(account) => 16 + nibble(&account, 0),
    };
    let fold = |&(tree, key): &(Tree, B256)| {
        let mut folded = T::default();
        Walk { next: Some((tree, key)), accounts_only: false }.advance(index, |page| {
            let is_inside = part_of(page.tree, page.path.first_key()) == part_of(tree, &key);
            if is_inside {
                visit(&mut folded, page);
            }
            is_inside
        });
        folded
    };
    let keys = (0..16).map(|nibble| *Path::ROOT.child(nibble).first_key());
    let mut starts = Vec::from_iter(keys.clone().map(|key| (Tree::Accounts, key)));
    starts.extend(keys.map(|key| (Tree::Storage(key), B256::ZERO)));
    if index.branch_count() < SHARED_OUT_BRANCHES {
        return starts.iter().map(fold).collect();
    }
    map_on_all_cores(options, &starts, fold)
}

/// Shows `visit` every page under `cell`, which is or was at `place`.
pub(crate) fn pages_under(
    index: &Index,
    place: (Tree, Path),
    cell: Cell,
    mut visit: impl FnMut(IndexedPage),
) {
    descend(index, place, cell, None, &mut |page| {
        visit(page);
        true
    });
}

/// Visits the pages under `cell` from the one that holds the key `from`, which lies under it too.
fn descend(
    index: &Index,
    (tree, path): (Tree, Path),
    cell: Cell,
    from: Option<&B256>,
    visit: &mut impl FnMut(IndexedPage) -> bool,
) -> bool {
    match cell {
        Cell::Empty => true,
        Cell::Page { node, stored } => visit(IndexedPage { tree, path, node, stored }),
        Cell::Branch { id, .. } => {
            let first = from.map_or(0, |key| nibble(key, path.depth()));
            (first..16).all(|nibble| {
                let child = index.cells(id)[usize::from(nibble)];
                let from = if nibble == first { from } else { None };
                descend(index, (tree, path.child(nibble)), child, from, visit)
            })
        }
    }
}
