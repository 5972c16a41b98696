//! Writing part of a range to a place that holds nothing, which is nearly all of a download.
//!
//! There is no page to read or edit, and the verifier has computed every hash. So the leaves are
//! packed straight into their records. The pages are those that a [`Draft`](super::Draft) would give,
//! and whatever is not this simple is left to one.

use std::ops::Range;
use std::slice;

use alloy_primitives::B256;
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, ProvenSubtree, Span, Subtree, Tree};

use super::accounts::write_storage;
use super::changes::{Changes, Content, PageChange};
use super::locate::{Target, owner};
use super::planner::Planner;
use crate::index::Cell;
use crate::pages::{Edit, Heading, keeps_hashes, put_new_base};
use crate::{Debt, DebtChange, Result};

/// Adds the changes for `targets` to `out`, in order. `by_drafts` is given those that are not fresh.
pub(super) fn write_fresh_or<'a>(
    planner: &Planner<'_>,
    mut targets: &[Target<'a>],
    out: &mut Changes,
    by_drafts: impl Fn(&[Target<'a>], &mut Changes) -> Result<()>,
) -> Result<()> {
    let fresh = |(at, target)| Some((at, FreshPages::of(planner, target)?));
    while let Some((at, pages)) = targets.iter().enumerate().find_map(fresh) {
        if at > 0 {
            by_drafts(&targets[..at], out)?;
        }
        pages.write(planner, out)?;
        targets = &targets[at + 1..];
    }
    if targets.is_empty() { Ok(()) } else { by_drafts(targets, out) }
}

/// The pages that take the place of one empty cell.
struct FreshPages<'a> {
    edit: &'a Edit<'a>,
    /// The indexes of the edit's leaves that lie under the cell.
    at: Range<usize>,
    /// The subtrees of each page, its own first. That is the only one if it keeps no other hashes.
    pages: Vec<&'a [ProvenSubtree]>,
    /// Those of the leaves that are accounts with storage or code.
    contracts: Vec<Contract<'a>>,
}

/// An account that names storage or code.
struct Contract<'a> {
    /// Its index among the leaves.
    index: usize,
    storage_root: B256,
    code: B256,
    /// All of its storage, if that came with it.
    storage: Option<&'a Edit<'a>>,
    /// The size of that if it is to lie inline, and otherwise zero.
    inline_bytes: usize,
}

impl<'a> FreshPages<'a> {
    /// The pages of `target`, if its cell is empty and one range proves all that is under it.
    fn of(planner: &Planner<'_>, target: &Target<'a>) -> Option<Self> {
        let (Cell::Empty, [edit]) = (target.cell, target.edits) else { return None };
        if !target.inline.is_empty() || !planner.merges.is_empty() {
            return None;
        }
        let first = edit.subtrees.binary_search_by(|it| it.subtree.path.cmp(&target.path)).ok()?;
        let at = edit.subtrees[first].leaves();
        let contracts = match target.tree {
            Tree::Accounts => find_contracts(planner, target, at.clone())?,
            Tree::Storage(_) => Vec::new(),
        };
        let mut fresh = Self { edit, at, pages: Vec::new(), contracts };
        fresh.cut(planner, &edit.subtrees[first..])?;
        Some(fresh)
    }

    /// Makes a page of each subtree that is small enough for one, and whose parent is not.
    fn cut(&mut self, planner: &Planner<'_>, mut subtrees: &'a [ProvenSubtree]) -> Option<()> {
        let mut next_leaf = self.at.start;
        let mut contracts = &self.contracts[..];
        while next_leaf < self.at.end {
            let top = &subtrees[0];
            let at = subtrees[0].leaves();
            let inside = contracts.iter().take_while(|contract| contract.index < at.end);
            let inline_bytes: usize = inside.clone().map(|contract| contract.inline_bytes).sum();
            let bytes = self.edit.leaves.bytes_at(at.clone()) + inline_bytes;
            if bytes <= planner.options.page_limit(top.subtree.path.depth()) {
                let count = subtrees.iter().take_while(|it| it.leaves().start < at.end).count();
                let small = subtrees[..count].iter().filter(|it| it.is_small());
                let keeps =
                    keeps_hashes(&top.subtree.path, bytes, small.map(|it| &it.subtree.path));
                self.pages.push(&subtrees[..if keeps { count } else { 1 }]);
                next_leaf = at.end;
                subtrees = &subtrees[count..];
                contracts = &contracts[inside.count()..];
            } else if top.is_small() {
                // The hashes of its children are not known.
                return None;
            } else {
                subtrees = &subtrees[1..];
            }
        }
        Some(())
    }

    /// Adds its records to `out`, with the storage and the debts of its accounts.
    fn write(self, planner: &Planner<'_>, out: &mut Changes) -> Result<()> {
        let Edit { tree, leaves, .. } = *self.edit;
        let mut inline = self.contracts.iter().filter(|it| it.inline_bytes > 0).peekable();
        let mut inline_of = |index| inline.next_if(|it| it.index == index)?.storage;
        for subtrees in &self.pages {
            let Subtree { path, node } = subtrees[0].subtree;
            let heading = Heading { tree, path, node, base: None };
            let record = put_new_base(&heading, subtrees, leaves, &mut inline_of, &mut out.records);
            let content = Content::Page { node, base: None, record };
            out.pages.push(PageChange { tree, path, content, revert: None });
        }
        let inline_bytes: usize = self.contracts.iter().map(|it| it.inline_bytes).sum();
        out.added_bytes += (leaves.bytes_at(self.at.clone()) + inline_bytes) as i64;

        let mut paged = Vec::new();
        for &Contract { index, storage_root, code, storage, inline_bytes } in &self.contracts {
            if let Some(edit) = storage
                && inline_bytes == 0
            {
                Target::root(edit.tree, Cell::Empty, slice::from_ref(edit))
                    .locate(planner, &mut paged);
            }
            out.named_codes.push(code);
            let local_root = if storage.is_some() { storage_root } else { EMPTY_ROOT };
            if let Some(debt) = Debt::owed(storage_root, local_root, planner.missing(code), None) {
                let account = leaves.keys()[index];
                out.debts.push(DebtChange { account, debt: Some(debt), proven: true });
            }
        }
        write_storage(planner, &paged, out.pages.len(), out).map(drop)
    }
}

/// The contracts among the accounts `at` these indexes of the one edit of `target`. Nothing, if the
/// store has slots or an orphan for any key there, or if a contract comes with other storage than all
/// of its own.
fn find_contracts<'a>(
    planner: &Planner<'_>,
    target: &Target<'a>,
    at: Range<usize>,
) -> Option<Vec<Contract<'a>>> {
    let span = target.path.span();
    let leaves = target.edits[0].leaves;
    let next_tree = planner.index.trees(Tree::Storage(span.first)).next();
    if next_tree.is_some_and(|(tree, _)| tree <= Tree::Storage(span.last)) {
        return None;
    }
    // An orphan may have lost its pages too, and must still be taken off the list.
    let next_orphan = planner.orphans.partition_point(|account| *account < span.first);
    if planner.orphans.get(next_orphan).is_some_and(|account| *account <= span.last) {
        return None;
    }
    let mut edits = target.storage.iter().peekable();
    let mut contracts = Vec::with_capacity(target.storage.len());
    for index in at {
        let (storage_root, code) = Account::links(leaves.value(index));
        if (storage_root, code) == (EMPTY_ROOT, EMPTY_CODE) {
            continue;
        }
        let storage = edits.next_if(|edit| {
            *owner(edit) == leaves.keys()[index]
                && edit.span == Span::ALL
                && edit.root == Some(storage_root)
        });
        let bytes = storage.map_or(0, Edit::bytes);
        let inline_bytes = if bytes <= planner.options.inline_limit() { bytes } else { 0 };
        contracts.push(Contract { index, storage_root, code, storage, inline_bytes });
    }
    edits.next().is_none().then_some(contracts)
}
