//! Writing the first slots of a large storage tree without reading its account.
//!
//! By the time that storage arrives, its account's page has gone past the page cache to the device. But
//! the account's debt says all that the page would: which root it names, and that no slot lies inline.

use larkspur_trie::EMPTY_ROOT;

use super::accounts::write_storage;
use super::changes::Changes;
use super::locate::{Target, owner};
use super::planner::Planner;
use super::set::{Layout, StorageRoots};
use crate::index::Cell;
use crate::pages::Edit;
use crate::{Debt, DebtChange, Result};

/// Whether the page of accounts at `target` stays as it is, and its debts are enough to go by.
pub(super) fn needs_only_debts(planner: &Planner<'_>, target: &Target<'_>) -> bool {
    let is_first_of_large_tree = |edits: &[Edit<'_>]| {
        let account = owner(&edits[0]);
        let is_for =
            |debt: &Debt| debt.local_root == EMPTY_ROOT && edits[0].root == Some(debt.storage_root);
        edits.iter().map(Edit::bytes).sum::<usize>() > planner.options.inline_limit()
            && planner.debts.get(account).is_some_and(is_for)
            && planner.index.root(edits[0].tree) == Cell::Empty
            && planner.orphans.binary_search(account).is_err()
    };
    target.edits.is_empty()
        && target.stored().is_some()
        && planner.roots == StorageRoots::Named
        && planner.layout == Layout::Usual
        && planner.has_all_debts
        && planner.merges.is_empty()
        && trees(target).all(is_first_of_large_tree)
}

/// Adds to `out` the storage of such `targets`, and what is left of their debts.
pub(super) fn pay_debts(
    planner: &Planner<'_>,
    targets: &[Target<'_>],
    out: &mut Changes,
) -> Result<()> {
    let mut paged = Vec::new();
    for edits in targets.iter().flat_map(trees) {
        Target::root(edits[0].tree, Cell::Empty, edits).locate(planner, &mut paged);
    }
    let roots = write_storage(planner, &paged, out.pages.len(), out)?;
    for edits in targets.iter().flat_map(trees) {
        let account = *owner(&edits[0]);
        let written = roots.binary_search_by_key(&edits[0].tree, |(tree, _)| *tree);
        let local_root = written.map_or(EMPTY_ROOT, |at| roots[at].1);
        let earlier = planner.debts.get(&account).expect("each of these has a debt");
        let code = earlier.code.and_then(|code| planner.missing(code));
        let mut debt = Debt::owed(earlier.storage_root, local_root, code, Some(earlier));
        if let Some(debt) = &mut debt {
            for edit in edits {
                debt.gaps.remove(edit.span);
            }
        }
        out.debts.push(DebtChange { account, debt, proven: false });
    }
    Ok(())
}

/// The edits of each storage tree under `target`.
fn trees<'a>(target: &Target<'a>) -> impl Iterator<Item = &'a [Edit<'a>]> + use<'a> {
    target.storage.chunk_by(|a, b| a.tree == b.tree)
}
