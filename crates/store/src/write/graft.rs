//! Putting packed pages where the store holds nothing, which is nearly all of a download.
//!
//! The writer reads no leaf of them. It gives each a place in the log and in the index, and opens
//! the debts of their accounts. Whatever is not this simple is left to a [`Draft`](super::Draft).

use std::slice;

use larkspur_trie::{EMPTY_ROOT, Span, Tree};

use super::accounts::write_storage;
use super::changes::{Changes, Content, PageChange};
use super::locate::{Target, owner};
use super::planner::Planner;
use crate::index::Cell;
use crate::pages::{Contract, Edit, PackedPage, PackedPages};
use crate::{Debt, DebtChange, Result};

/// Adds the changes for `targets` to `out`, in order. `by_drafts` is given those that cannot be grafted.
pub(super) fn graft_or<'a>(
    planner: &Planner<'_>,
    mut targets: &[Target<'a>],
    out: &mut Changes,
    by_drafts: impl Fn(&[Target<'a>], &mut Changes) -> Result<()>,
) -> Result<()> {
    let graft = |(at, target)| Some((at, Graft::of(planner, target)?));
    while let Some((at, graft)) = targets.iter().enumerate().find_map(graft) {
        if at > 0 {
            by_drafts(&targets[..at], out)?;
        }
        graft.write(planner, &targets[at], out)?;
        targets = &targets[at + 1..];
    }
    if targets.is_empty() { Ok(()) } else { by_drafts(targets, out) }
}

/// The packed pages that take the place of one empty cell.
pub(super) struct Graft<'a> {
    packed: &'a PackedPages,
    pages: &'a [PackedPage],
}

impl<'a> Graft<'a> {
    /// The pages of `target`, if its cell is empty and they are all that the write has under it.
    pub(super) fn of(planner: &Planner<'_>, target: &Target<'a>) -> Option<Self> {
        let (Cell::Empty, [edit]) = (target.cell, target.edits) else { return None };
        let packed = edit.packed?;
        let span = target.path.span();
        let next_merge = planner.merges.range((target.tree, target.path)..).next();
        let is_merged = next_merge
            .is_some_and(|(tree, path)| *tree == target.tree && target.path.leads_to(path));
        if is_merged || !target.inline.is_empty() || !edit.span.encloses(&span) {
            return None;
        }
        let pages = packed.within(span);
        let graft = Self { packed, pages };
        let fits = target.path.leads_to(&pages.first()?.path)
            && (target.tree != Tree::Accounts || graft.has_simple_storage(planner, target));
        fits.then_some(graft)
    }

    /// Whether the store has no slots and no orphan for any account under `target`, and the write has
    /// only whole trees that the pages lack.
    fn has_simple_storage(&self, planner: &Planner<'_>, target: &Target<'_>) -> bool {
        let span = target.path.span();
        let next_tree = planner.index.trees(Tree::Storage(span.first)).next();
        if next_tree.is_some_and(|(tree, _)| tree <= Tree::Storage(span.last)) {
            return false;
        }
        // An orphan may have lost its pages too, and must still be taken off the list.
        let next_orphan = planner.orphans.partition_point(|account| *account < span.first);
        if planner.orphans.get(next_orphan).is_some_and(|account| *account <= span.last) {
            return false;
        }
        let mut lacking = self.packed.contracts(self.pages).iter().filter(|it| it.lacks_storage);
        target.storage.iter().all(|edit| {
            let contract = lacking.find(|it| it.account == *owner(edit));
            edit.span == Span::ALL
                && edit.bytes() > planner.options.inline_limit()
                && contract.is_some_and(|it| edit.root == Some(it.storage_root))
        })
    }

    /// Adds its records to `out`, with the storage and the debts of its accounts.
    fn write(self, planner: &Planner<'_>, target: &Target<'_>, out: &mut Changes) -> Result<()> {
        out.pages.reserve(self.pages.len());
        for PackedPage { path, node, record, bytes, .. } in self.pages {
            let record = out.records.push_shared(&self.packed.records, record);
            let content = Content::Page { node: *node, base: None, record };
            out.pages.push(PageChange { tree: target.tree, path: *path, content, revert: None });
            out.added_bytes += *bytes as i64;
        }

        let mut storage = target.storage.iter().peekable();
        let mut paged = Vec::new();
        let contracts = self.packed.contracts(self.pages);
        out.named_codes.extend(contracts.iter().map(|it| it.code));
        planner.index.codes().prefetch(contracts.iter().map(|it| &it.code));
        for Contract { account, storage_root, code, lacks_storage } in contracts {
            let missing = planner.missing(*code);
            if missing.is_none() && !lacks_storage {
                continue;
            }
            let mut local_root = if *lacks_storage { EMPTY_ROOT } else { *storage_root };
            if let Some(edit) = storage.next_if(|edit: &&Edit<'_>| owner(edit) == account) {
                Target::root(edit.tree, Cell::Empty, slice::from_ref(edit))
                    .locate(planner, &mut paged);
                local_root = *storage_root;
            }
            if let Some(debt) = Debt::owed(*storage_root, local_root, missing, None) {
                out.debts.push(DebtChange { account: *account, debt: Some(debt), proven: true });
            }
        }
        if !paged.is_empty() {
            write_storage(planner, &paged, out.pages.len(), out)?;
        }
        Ok(())
    }
}
