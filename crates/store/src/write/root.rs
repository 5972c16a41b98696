//! The root that blocks would give, worked out without planning their write.
//!
//! A plan keeps a record for each page that changes, so a large block is planned and written in pieces,
//! and no plan has its root. This walks the index along the changed keys instead. It edits and hashes one
//! page at a time, and keeps only the top node of each part that it has finished.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_chain::{AccountEdit, AccountState, AccountUpdate, BlockChanges};
use larkspur_trie::{
    Account, EMPTY_CODE, EMPTY_ROOT, Hashed, Hasher, Kind, Leaves, Parts, Path, Span, Subtree,
    Tree, nibble, shared_nibbles,
};

use super::portions::Portions;
use super::writer::Writer;
use crate::cores::map_on_all_cores;
use crate::debts::Debts;
use crate::files::Log;
use crate::index::{Cell, Index, IndexedPage};
use crate::pages::{Edit, Page, RawPage, Section, page_hashes};
use crate::shared::Shared;
use crate::{Options, Result};

/// The most changes that are made to one page at a time, and whose pages the device is asked for together.
const CHANGES_TOGETHER: usize = 256;

/// The root of the store after `blocks`, unless it would then lack any storage or code under that root.
/// Storage that is owed is taken to be complete, and out of date only where the blocks change it.
pub(crate) fn root_after<B: BlockChanges>(writer: &Writer, blocks: &[B]) -> Result<Option<B256>> {
    if !writer.meta().unlisted.is_empty() {
        return Ok(None);
    }
    root_of_pages_after(writer.options(), writer.shared(), writer.debts(), blocks)
}

/// The same for a store that has no writer, and these `debts`.
pub(crate) fn root_of_pages_after<B: BlockChanges>(
    options: &Options,
    shared: &Shared,
    debts: &Debts,
    blocks: &[B],
) -> Result<Option<B256>> {
    let changes = Portions::new(blocks, options);
    let index = shared.index.read();
    if !leaves_no_debt(debts, &index, &changes) {
        return Ok(None);
    }
    let walk = Walk { options, log: &shared.log, index: &index, tree: Tree::Accounts };
    walk.root(Old::Cell(index.root(Tree::Accounts)), &changes).map(Some)
}

fn leaves_no_debt<B: BlockChanges>(
    debts: &Debts,
    index: &Index,
    changes: &Portions<'_, B>,
) -> bool {
    let has_code =
        |hash| hash == EMPTY_CODE || index.codes().contains_key(&hash) || changes.has_code(&hash);
    let mut owing = debts
        .iter()
        .filter(|(_, debt)| debt.owes_storage() || !debt.code.is_none_or(has_code))
        .peekable();
    for (key, change) in changes.merged(0..changes.count()) {
        let debt = owing.next_if(|(account, _)| **account == key);
        let code = match change.update {
            AccountUpdate::Delete => None,
            AccountUpdate::Set(state) => Some(state.code_hash),
            AccountUpdate::Patch(patch) => patch.code_hash.or(debt.and_then(|(_, debt)| debt.code)),
        };
        if !code.is_none_or(has_code) {
            return false;
        }
    }
    owing.next().is_none()
}

/// The changes to one tree, by ascending key. Several may have the same key.
trait TreeChanges: Sync {
    fn count(&self) -> usize;

    fn key(&self, at: usize) -> &B256;

    /// What those at these indexes make of their leaves, which belong in `page`. An empty value deletes.
    fn leaves(&self, at: Range<usize>, page: &Page, walk: Walk<'_>) -> Result<Leaves>;
}

impl TreeChanges for Leaves {
    fn count(&self) -> usize {
        self.len()
    }

    fn key(&self, at: usize) -> &B256 {
        &self.keys()[at]
    }

    fn leaves(&self, at: Range<usize>, _: &Page, _: Walk<'_>) -> Result<Leaves> {
        Ok(self.slice(at).map(|(key, value)| (*key, value)).collect())
    }
}

impl<B: BlockChanges> TreeChanges for Portions<'_, B> {
    fn count(&self) -> usize {
        self.count()
    }

    fn key(&self, at: usize) -> &B256 {
        self.key(at)
    }

    fn leaves(&self, at: Range<usize>, page: &Page, walk: Walk<'_>) -> Result<Leaves> {
        let mut leaves = Leaves::default();
        for (key, change) in self.merged(at) {
            let entry = page.find(&key).map(|at| &page.entries()[at]);
            let old =
                entry.map(|it| Account::from_slim(page.value(it))).transpose()?.unwrap_or_default();
            let Some(AccountState { nonce, balance, code_hash }) = state_after(change.update, &old)
            else {
                leaves.push(key, &[]);
                continue;
            };
            // As in a plan, such an account does not get back slots that damage has orphaned.
            let is_plain = old.storage_root == EMPTY_ROOT
                && [old.code_hash, code_hash] == [EMPTY_CODE; 2]
                && change.slots.is_empty();
            let inline = entry.map_or(&[][..], |it| page.inline(it));
            let storage_root =
                if is_plain { EMPTY_ROOT } else { walk.storage_root(key, &change, inline)? };
            leaves.push(key, &Account { nonce, balance, storage_root, code_hash }.slim());
        }
        Ok(leaves)
    }
}

fn state_after(update: AccountUpdate, old: &Account) -> Option<AccountState> {
    let Account { nonce, balance, code_hash, .. } = *old;
    match update {
        AccountUpdate::Delete => None,
        AccountUpdate::Set(state) => Some(state),
        AccountUpdate::Patch(patch) => patch.applied_to(AccountState { nonce, balance, code_hash }),
    }
}

/// What is under a path before the changes.
enum Old {
    Cell(Cell),
    /// Inline storage, or a part of a page.
    Leaves(Page),
}

/// What is under a path after them. The node that starts there depends on whether the path is left
/// with a sibling, so this has the lone leaf itself, or the first branch.
enum Top {
    Empty,
    Leaf(B256, Vec<u8>),
    Branch(Subtree),
}

/// One tree of the store as it is.
#[derive(Clone, Copy)]
struct Walk<'a> {
    options: &'a Options,
    log: &'a Log,
    index: &'a Index,
    tree: Tree,
}

impl Walk<'_> {
    fn root(self, old: Old, changes: &impl TreeChanges) -> Result<B256> {
        let mut all = Children::default();
        if changes.count() <= CHANGES_TOGETHER {
            self.prefetch(changes, 0..changes.count());
        }
        all.push(self.top(Path::ROOT, old, changes, 0..changes.count())?);
        Ok(all.hash(self.tree.kind(), 0).root(0))
    }

    /// The storage root of an account that `change` does not delete, and that has these `inline` slots.
    fn storage_root(self, account: B256, change: &AccountEdit<'_>, inline: &[u8]) -> Result<B256> {
        let tree = Tree::Storage(account);
        let cell = self.index.root(tree);
        let old = match cell.node() {
            _ if change.wipe => Old::Cell(Cell::Empty),
            Some(node) if change.slots.is_empty() => return Ok(node.hash()),
            Some(_) => Old::Cell(cell),
            None => Old::Leaves(Page::of_inline(inline)?),
        };
        Walk { tree, ..self }.root(old, &*change.slots)
    }

    fn prefetch(self, changes: &impl TreeChanges, at: Range<usize>) {
        let page = |at| self.index.page_above(self.tree, &Path::new(changes.key(at), 64));
        let mut pages = Vec::from_iter(at.filter_map(page));
        pages.dedup();
        if pages.len() > 1 {
            RawPage::prefetch(self.log, pages.into_iter());
        }
    }

    /// What becomes of `old`, which is under `path`, by the changes `at` these indexes.
    fn top(
        self,
        path: Path,
        old: Old,
        changes: &impl TreeChanges,
        at: Range<usize>,
    ) -> Result<Top> {
        let page = match old {
            Old::Cell(Cell::Branch { id, .. }) => {
                let cells = self.index.cells(id);
                let child = |nibble| Old::Cell(cells[usize::from(nibble)]);
                return self.top_of_children(path, &child, changes, at);
            }
            Old::Cell(Cell::Page { node, stored }) => {
                let page = IndexedPage { tree: self.tree, path, node, stored };
                RawPage::read(self.log, &page)?.decode()?
            }
            Old::Cell(Cell::Empty) => Page::empty(self.tree.kind(), path),
            Old::Leaves(page) => page,
        };
        if at.len() > CHANGES_TOGETHER && changes.key(at.start) != changes.key(at.end - 1) {
            let child = |nibble| Old::Leaves(page.part(path.child(nibble)));
            return self.top_of_children(path, &child, changes, at);
        }
        let leaves = changes.leaves(at, &page, self)?;
        Ok(self.top_of_page(page, &leaves))
    }

    fn top_of_page(self, mut page: Page, leaves: &Leaves) -> Top {
        let edit = |(at, (key, value)): (usize, (&B256, &[u8]))| Edit {
            tree: self.tree,
            span: Span::only(*key),
            leaves,
            at: at..at + usize::from(!value.is_empty()),
            subtrees: &[],
            root: None,
            packed: None,
            patch: None,
        };
        page.edit(&Vec::from_iter(leaves.iter().enumerate().map(edit)));
        match page.entries() {
            [] => Top::Empty,
            [only] => Top::Leaf(only.key, page.value(only).to_vec()),
            [first, .., last] => {
                let path = Path::new(&first.key, shared_nibbles(&first.key, &last.key));
                let node = page_hashes(&[Section::under(&page, path)])[0].node;
                Top::Branch(Subtree { path, node })
            }
        }
    }

    /// The same as [`Self::top`], given what is under each `old` child of `path`.
    fn top_of_children(
        self,
        path: Path,
        old: &(dyn Fn(u8) -> Old + Sync),
        changes: &impl TreeChanges,
        at: Range<usize>,
    ) -> Result<Top> {
        let shares = shares(changes, at.clone(), path.depth());
        let child = |(nibble, share): &(u8, Range<usize>)| {
            let path = path.child(*nibble);
            let old = old(*nibble);
            if let Old::Cell(cell) = &old
                && let Some(node) = cell.node().filter(|_| share.is_empty())
            {
                // Beside a sibling, any node will do for a branch.
                return Ok(Top::Branch(Subtree { path, node }));
            }
            if share.len() <= CHANGES_TOGETHER && at.len() > CHANGES_TOGETHER {
                self.prefetch(changes, share.clone());
            }
            self.top(path, old, changes, share.clone())
        };
        let tops = if at.len() > 16 * CHANGES_TOGETHER {
            map_on_all_cores(self.options, &shares, child)
        } else {
            shares.iter().map(child).collect()
        };
        let mut tops: Vec<Top> = tops.into_iter().collect::<Result<_>>()?;

        let mut left = (0..16).filter(|nibble| !matches!(tops[usize::from(*nibble)], Top::Empty));
        match (left.next(), left.next()) {
            (None, _) => Ok(Top::Empty),
            (Some(only), None) if shares[usize::from(only)].1.is_empty() => {
                self.top(path.child(only), old(only), changes, 0..0)
            }
            (Some(only), None) => Ok(tops.swap_remove(only.into())),
            (Some(_), Some(_)) => {
                let mut children = Children::default();
                tops.into_iter().for_each(|top| children.push(top));
                let node = children.hash(self.tree.kind(), path.depth()).top(0);
                Ok(Top::Branch(Subtree { path, node: node.expect("it has two children") }))
            }
        }
    }
}

/// Each nibble, with those of the changes `at` whose keys have it at `depth`.
fn shares(changes: &impl TreeChanges, at: Range<usize>, depth: usize) -> Vec<(u8, Range<usize>)> {
    let mut start = at.start;
    let share = |child| {
        let len = (start..at.end).take_while(|at| nibble(changes.key(*at), depth) == child).count();
        start += len;
        (child, start - len..start)
    };
    (0..16).map(share).collect()
}

/// Neighbouring parts of a tree, as the hasher takes them.
#[derive(Default)]
struct Children {
    leaves: Leaves,
    subtrees: Vec<Subtree>,
}

impl Children {
    fn push(&mut self, top: Top) {
        match top {
            Top::Empty => {}
            Top::Leaf(key, value) => self.leaves.push(key, &value),
            Top::Branch(subtree) => self.subtrees.push(subtree),
        }
    }

    fn hash(&self, kind: Kind, depth: usize) -> Hashed {
        let mut hasher = Hasher::default();
        hasher.add(Parts { subtrees: &self.subtrees, ..Parts::of(kind, &self.leaves) }, depth);
        hasher.finish()
    }
}
