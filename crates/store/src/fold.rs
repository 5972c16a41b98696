//! Bringing the disk up to date: logged changes become deltas, and crowded deltas become pages.
//!
//! Views keep the snapshot and the recent changes that they were made with, so neither step
//! changes what a held root reads.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use larkspur_trie::{Branch, Path, Span, Tree};

use crate::deltas::DeltaCursor;
use crate::keys::{Position, branch_key, branches_end, take_tree};
use crate::pages::PageCursor;
use crate::rewrite::Rewriter;
use crate::store::Log;
use crate::{Batch, Column, Op, Result, Snapshot, Store, View};

/// One changed leaf in this many has its page looked at. A page that is due gets a dozen changes
/// or so before it is noticed, and the looking costs a sixteenth.
const SAMPLE: usize = 16;

/// What a delta takes on disk beside its value.
const DELTA_BYTES: usize = 56;

/// A branch with more changed children is written whole. It is a busy one, and every patch that
/// lies over a record makes reading it dearer.
const PATCH_CHILDREN: u32 = 6;

impl Store {
    /// Folds the log if it is long. The store must be whole at its head.
    pub(crate) fn fold_if_due(&mut self) -> Result<()> {
        let Log { records, memory_bytes } = self.log;
        if records >= self.options.fold_after || memory_bytes >= self.options.fold_bytes {
            self.fold()?;
        }
        Ok(())
    }

    /// Durably gives up every held root, so that changes can go straight to the disk.
    pub(crate) fn let_go(&mut self) -> Result<()> {
        // The views are freed after the lock is, so that readers do not wait for that.
        let held = std::mem::take(&mut self.reader.published.write().held);
        drop(held);
        (self.meta.base, self.meta.head) = (self.base(), None);
        self.fold()
    }

    /// Moves all logged changes to the disk, and empties the log.
    fn fold(&mut self) -> Result<()> {
        let (view, mut batch) = (self.view.clone(), Batch::new());
        let wipes: Vec<B256> = view.recent.wipes.read().keys().copied().collect();
        let mut rewriter = Rewriter::new(&*view.snapshot, self.options.page_bytes, &mut batch);
        for account in &wipes {
            rewriter.clear(Position::ends(Tree::Storage(*account), Span::ALL))?;
        }
        rewriter.finish();
        for account in wipes {
            delete_branches(&*view.snapshot, Tree::Storage(account), &mut batch)?;
        }

        let mut samples = Vec::new();
        for (index, (at, history)) in view.recent.leaves.read().iter().enumerate() {
            let wiped = view.recent.wiped(at.tree, view.version);
            if let Some((_, value)) = history.between(wiped, view.version).next() {
                batch.push(Op::Put(Column::Deltas, at.to_bytes(), value.to_vec()));
                if index % SAMPLE == 0 {
                    samples.push(*at);
                }
            }
        }
        fold_branches(&view, &mut batch)?;
        let records = 0..std::mem::take(&mut self.log).records;
        batch.extend(records.map(|record| Op::Delete(Column::Log, record.to_be_bytes().into())));
        self.write_straight(batch)?;

        let batch = rewrite_crowded(&*self.view.snapshot, &samples, self.options.page_bytes)?;
        self.write_straight(batch)?;
        self.reader.disk.checkpoint()
    }
}

/// Writes the branches that have changed: as patches, unless much of one has.
fn fold_branches(view: &View, batch: &mut Batch) -> Result<()> {
    let branches = view.recent.branches.read();
    let mut branches: Vec<_> = branches.iter().collect();
    // The database takes keys fastest in order.
    branches.sort_unstable_by_key(|(key, _)| *key);
    for (key, history) in branches {
        let wiped = view.recent.wiped(take_tree(&mut &key[..])?, view.version);
        let patches: Vec<_> = history.between(wiped, view.version).collect();
        let patch = Branch::overlay(patches.iter().rev().map(|(_, patch)| *patch))?;
        let (changed, present) = Branch::count(&patch)?;
        batch.push(match changed {
            0 => continue,
            1..=PATCH_CHILDREN => Op::Patch(key.to_vec(), patch),
            16 if present == 0 => Op::Delete(Column::Branches, key.to_vec()),
            16 => Op::Put(Column::Branches, key.to_vec(), patch),
            _ => {
                let old = view.snapshot.get(Column::Branches, key)?;
                let whole = Branch::overlay(old.iter().chain([&patch]).map(Vec::as_slice))?;
                Op::Put(Column::Branches, key.to_vec(), whole)
            }
        });
    }
    Ok(())
}

/// Deletes all kept branches of a tree.
pub(crate) fn delete_branches(
    snapshot: &dyn Snapshot,
    tree: Tree,
    batch: &mut Batch,
) -> Result<()> {
    let (from, to) = (branch_key(tree, &Path::ROOT), branches_end(tree));
    snapshot.delete_between(Column::Branches, &from, &to, batch)
}

/// Merges into its page the deltas around each of `samples`, where they take half a page or more.
fn rewrite_crowded(
    snapshot: &dyn Snapshot,
    samples: &[Position],
    page_bytes: usize,
) -> Result<Batch> {
    let mut batch = Batch::new();
    let mut rewriter = Rewriter::new(snapshot, page_bytes, &mut batch);
    let (mut pages, mut deltas) = (PageCursor::new(snapshot), DeltaCursor::new(snapshot));
    let mut seen_to = None;
    for &sample in samples {
        if Some(sample) <= seen_to {
            continue;
        }
        pages.seek(sample)?;
        let page = pages.page();
        let first = page.map_or(sample, |(_, first, _)| first.min(sample));
        let (mut leaves, mut bytes) = (BTreeMap::new(), 0);
        deltas.seek(first)?;
        while let Some(&at) =
            deltas.position().filter(|at| page.is_none_or(|(.., last)| **at <= last))
        {
            bytes += DELTA_BYTES + deltas.value().len();
            leaves.insert(at, deltas.value().to_vec());
            deltas.next()?;
        }
        let last =
            page.map(|(.., last)| last).or(leaves.keys().next_back().copied()).unwrap_or(sample);
        seen_to = Some(last);
        if bytes < page_bytes / 2 {
            continue;
        }
        if let Some((page, ..)) = page {
            for at in 0..page.len() {
                leaves.entry(page.position(at)).or_insert_with(|| page.value(at).to_vec());
            }
        }
        rewriter.clear((first, last))?;
        for (at, value) in leaves.iter().filter(|(_, value)| !value.is_empty()) {
            rewriter.push(&at.tree, &at.key, value);
        }
    }
    rewriter.finish();
    Ok(batch)
}
