//! Planning the write that takes pages out of their trees without reading them.

use std::collections::BTreeSet;

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::changes::Changes;
use super::draft::{Draft, write_drafts};
use super::planner::Planner;
use super::set::StorageRoots;
use super::top::rehash_top;
use super::writer::Writer;
use crate::Result;
use crate::index::IndexedPage;

/// The changes that drop the `lost` pages, and the root of the accounts after them. No account is
/// changed, and no debt.
pub(crate) fn plan_loss(writer: &Writer, lost: &BTreeSet<(Tree, Path)>) -> Result<(Changes, B256)> {
    let index = writer.shared().index.read();
    let mut planner = Planner::new(writer, &index, StorageRoots::Named);
    loop {
        let mut changes = Changes::default();
        let mut above = None::<(Tree, Path)>;
        // A branch sorts before all that is under it.
        for &(tree, path) in lost.union(&planner.merges) {
            if above.is_some_and(|above| above.0 == tree && above.1.leads_to(&path)) {
                continue;
            }
            above = Some((tree, path));
            let is_left = |page: &IndexedPage| !lost.contains(&(tree, page.path));
            let cell = index.cell(tree, &path);
            let draft = Draft::merged((planner.log, &index), (tree, path), cell, is_left)?;
            write_drafts(&mut [draft], planner.options, &mut changes)?;
        }
        let roots = rehash_top(&planner, &mut changes, 0, |_| true);
        if changes.merges.is_empty() {
            let accounts = roots.first().filter(|(tree, _)| *tree == Tree::Accounts);
            return Ok((changes, accounts.map_or(writer.meta().root, |(_, root)| *root)));
        }
        planner.add_merges(changes.merges)?;
    }
}
