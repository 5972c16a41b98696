//! Making a lost page again from the page that it was split off.
//!
//! A split writes sixteen pages for a change to one leaf. The leaves of the others are still in the page before it,
//! until compaction removes that. Only the root can show whether they are right, and nothing here writes to the disk.
//! The search reads the whole log, so it is only for a store that may have the only copy of a block.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::debts::{interrupted, list_debts};
use super::replay::Replayed;
use crate::error::unless_damaged;
use crate::files::RecordKind;
use crate::index::{Cell, Index, IndexedPage, Undo};
use crate::pages::{Heading, Page, RawPage, Stored};
use crate::shared::Shared;
use crate::write::{Changes, Draft, write_drafts};
use crate::{Options, Result};

/// Whether a repair would search for the leaves of any of `pages`, and may find them. This reads only the files
/// of their bases.
pub(crate) fn is_any_split_off(shared: &Shared, pages: &[IndexedPage]) -> Result<bool> {
    if !shared.blocks.has_confirmed() {
        return Ok(false);
    }
    let mut is_any = false;
    for file in BTreeSet::from_iter(pages.iter().map(|page| page.stored.base().start.file)) {
        shared.log.for_each_record(file, |_, kind, mut body| {
            if kind == RecordKind::Clear
                && let Ok((tree, path)) = Heading::take_place(&mut body)
            {
                is_any |= pages.iter().any(|page| {
                    page.tree == tree && page.path != path && path.leads_to(&page.path)
                });
            }
        })?;
    }
    Ok(is_any)
}

/// Fills the holes of the trees that differ from those of `root`, each from the newest page that has covered it.
/// `replayed` must be read-only, and gets the new pages in memory. Returns them, to be written if they are right.
pub(super) fn fill_holes(
    Replayed { shared, debts, .. }: &Replayed,
    root: B256,
    options: &Options,
    go_on: &dyn Fn() -> bool,
) -> Result<Vec<Draft>> {
    let debts = list_debts(shared, B256::ZERO, debts, go_on)?.debts;
    let owing = debts.iter().filter(|(_, debt)| debt.owes_storage());
    let mut trees = BTreeSet::from_iter(owing.map(|(account, _)| Tree::Storage(*account)));
    if shared.index.read().root_hash(Tree::Accounts) != root {
        trees.insert(Tree::Accounts);
    }
    let mut drafts = Vec::new();
    let mut without_base = Vec::new();
    for earlier in pages_over_holes(shared, &trees, go_on)? {
        let Some(raw) = unless_damaged(RawPage::read(&shared.log, &earlier))? else {
            without_base.push(earlier);
            continue;
        };
        let page = raw.decode()?;
        let first = drafts.len();
        for hole in holes_in(&shared.index.read(), earlier.tree, &page) {
            let mut part = page.part(hole);
            for later in without_base.iter().rev() {
                if later.tree == earlier.tree
                    && hole.leads_to(&later.path)
                    && let Some(delta) = later.stored.delta()
                {
                    part.apply(&RawPage::changes_at(&shared.log, delta)?)?;
                }
            }
            drafts.push(Draft::fresh(earlier.tree, part));
        }
        if drafts.len() > first {
            add_in_memory(shared, &mut drafts[first..], options)?;
        }
    }
    Ok(drafts)
}

/// The last page that the log has for each path of `trees` where none is now, newest first.
fn pages_over_holes(
    shared: &Shared,
    trees: &BTreeSet<Tree>,
    go_on: &dyn Fn() -> bool,
) -> Result<Vec<IndexedPage>> {
    if trees.is_empty() {
        return Ok(Vec::new());
    }
    let index = shared.index.read();
    let mut last = BTreeMap::new();
    for file in shared.log.files().into_keys() {
        if !go_on() {
            return Err(interrupted());
        }
        shared.log.for_each_record(file, |location, kind, mut body| {
            if matches!(
                kind,
                RecordKind::Page
                    | RecordKind::Delta
                    | RecordKind::ReleasedPage
                    | RecordKind::ReleasedDelta
            ) && let Ok(Heading { tree, path, node, base }) = Heading::take(&mut body)
                && trees.contains(&tree)
                && index.page_above(tree, &path).is_none()
            {
                let stored = Stored::of_record(location, base);
                last.insert((tree, path), (location, IndexedPage { tree, path, node, stored }));
            }
        })?;
    }
    Ok(BTreeMap::from_iter(last.into_values()).into_values().rev().collect())
}

/// The empty cells of the index under which `page` has leaves.
fn holes_in(index: &Index, tree: Tree, page: &Page) -> BTreeSet<Path> {
    let mut holes = BTreeSet::new();
    for entry in page.entries() {
        let mut path = page.path();
        while matches!(index.cell(tree, &path), Cell::Branch { .. }) {
            path = Path::new(&entry.key, path.depth() + 1);
        }
        if index.page_above(tree, &path).is_none() {
            holes.insert(path);
        }
    }
    holes
}

fn add_in_memory(shared: &Shared, drafts: &mut [Draft], options: &Options) -> Result<()> {
    let mut changes = Changes::default();
    write_drafts(drafts, options, &mut changes)?;
    let start = shared.log.append_in_memory(changes.records);
    let mut index = shared.index.write();
    for page in changes.pages {
        index.set(page.tree, &page.path, page.content.cell(start), Undo::Replace);
    }
    Ok(())
}
