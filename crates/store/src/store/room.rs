//! Making room for blocks before they are written, under the size limit and on the disk.
//!
//! A block is all or nothing, so the pages that it replaces outlast it. If it would take the folder past
//! its limit, the store compacts. If that is too little, the block gets a [sparing](Layout::Sparing) layout.

use std::collections::BTreeSet;

use larkspur_chain::BlockChanges;
use larkspur_trie::{Path, Tree};

use super::{Prepared, Store};
use crate::Result;
use crate::maintenance::{Repacking, join_branches};
use crate::pages::Edit;
use crate::write::{Layout, Portions, StorageRoots, WriteSet};

/// What blocks would write, what they would add to the flat size, and the branches that they would merge.
#[derive(Default)]
struct Cost {
    bytes: u64,
    added_bytes: i64,
    merged: BTreeSet<(Tree, Path)>,
}

impl Store {
    /// Prepares blocks that are to be committed, so that they keep the folder within its size limit.
    pub(super) fn prepare_with_room(&mut self, blocks: &[impl BlockChanges]) -> Result<Prepared> {
        self.layout = Layout::Usual;
        let prepared = self.prepare(blocks)?;
        let bytes = prepared.changes.records.len() as u64;
        if !self.may_pass_limit(bytes) {
            return Ok(prepared);
        }
        // Compaction moves pages, and the plan is then void.
        drop(prepared);
        self.fit_under_limit(blocks, bytes)?;
        self.prepare(blocks)
    }

    /// Whether the disk has room for the pieces of these blocks beside the base, after compaction if need be.
    /// They then keep the folder within its size limit too. That changes nothing of the state.
    pub(super) fn make_room_to_try(&mut self, blocks: &[impl BlockChanges]) -> Result<bool> {
        self.layout = Layout::Usual;
        // Only a block that may not fit is worth planning twice.
        let mut most_bytes = 0;
        self.for_each_portion(blocks, |set| {
            most_bytes += self.most_bytes(set);
            Ok(())
        })?;
        if self.fits(most_bytes) && !self.may_pass_limit(most_bytes) {
            return Ok(true);
        }
        let bytes = self.fit_under_limit(blocks, self.cost_of(blocks)?.bytes)?;
        if !self.fits(bytes) {
            self.maintenance.make_room(&mut self.writer, bytes)?;
        }
        Ok(self.fits(bytes))
    }

    /// Whether submitted `blocks`, of `bytes`, can be kept beside the leaves that they bring, after compaction if
    /// need be. The usual slack always has room for the largest. A smaller one may not.
    pub(super) fn make_room_to_keep(
        &mut self,
        blocks: &[impl BlockChanges],
        bytes: usize,
    ) -> Result<bool> {
        let options = self.writer.options();
        if bytes <= options.saved_blocks_bytes() || !options.can_keep_limit() {
            return Ok(true);
        }
        let cost = self.cost_of(blocks)?;
        let flat_bytes = self.stored_bytes().saturating_add_signed(cost.added_bytes);
        let next_limit_bytes = self.writer.options().disk_limit_bytes(flat_bytes);
        let gained_bytes =
            next_limit_bytes.saturating_sub(self.maintenance.disk_use(&self.writer).limit_bytes);
        let bytes = (cost.bytes + bytes as u64).saturating_sub(gained_bytes);
        self.compact_for(bytes)?;
        let disk_use = self.maintenance.disk_use(&self.writer);
        Ok(disk_use.bytes + bytes <= disk_use.limit_bytes)
    }

    /// Compacts, and chooses the layout for `blocks`, which write `usual_bytes` in the usual one.
    /// Returns about what they write then.
    fn fit_under_limit(&mut self, blocks: &[impl BlockChanges], usual_bytes: u64) -> Result<u64> {
        self.compact_for(usual_bytes)?;
        if !self.may_pass_limit(usual_bytes) {
            return Ok(usual_bytes);
        }
        self.layout = Layout::Sparing;
        let mut cost = self.cost_of(blocks)?;
        if self.may_pass_limit(cost.bytes) && !cost.merged.is_empty() {
            self.join_ahead(cost.merged)?;
            cost = self.cost_of(blocks)?;
            self.compact_for(cost.bytes)?;
        }
        // Each new delta repeats the one before it, so this shortens the write as well.
        while self.may_pass_limit(cost.bytes) && self.repack(with_margin(cost.bytes))? {
            self.compact_for(cost.bytes)?;
        }
        Ok(cost.bytes)
    }

    pub(super) fn may_pass_limit(&self, planned_bytes: u64) -> bool {
        self.maintenance.would_pass_limit(&self.writer, with_margin(planned_bytes))
    }

    pub(super) fn compact_for(&mut self, planned_bytes: u64) -> Result<()> {
        self.maintenance.make_room_under_limit(&mut self.writer, with_margin(planned_bytes))
    }

    /// See [`Maintenance::repack`](crate::maintenance::Maintenance::repack).
    pub(super) fn repack(&mut self, write_bytes: u64) -> Result<bool> {
        let has_repacked = self.maintenance.repack(&mut self.writer, write_bytes)?;
        if has_repacked {
            self.let_merged_pages_go();
        }
        Ok(has_repacked)
    }

    /// A root keeps the pages that were merged after it. So the newest is held anew, as it is laid out now,
    /// and the others as far as the size limit allows.
    fn let_merged_pages_go(&mut self) {
        self.publish();
        let newest = self.reader.latest().map(|(header, _)| header);
        if let Some(head) = self.head().filter(|head| Some(head) == newest.as_ref()) {
            self.reader.hold(head, self.writer.options().retained_roots);
        }
        self.reader.drop_roots_before(self.maintenance.oldest_within_bound(&self.writer, 0));
    }

    /// No layout can leave a branch with a lone page. So a block that empties the others has that page
    /// written again, unless the branch has become one page before. That is done here, with compaction in between.
    fn join_ahead(&mut self, branches: BTreeSet<(Tree, Path)>) -> Result<()> {
        let branches = Vec::from_iter(branches);
        let mut rest = &branches[..];
        while !rest.is_empty() && Repacking::is_possible(&self.writer) {
            join_branches(&mut self.writer, &mut rest)?;
            self.let_merged_pages_go();
            self.maintain()?;
        }
        Ok(())
    }

    fn cost_of(&self, blocks: &[impl BlockChanges]) -> Result<Cost> {
        let mut cost = Cost::default();
        let mut pieces = 0u64;
        self.for_each_portion(blocks, |set| {
            self.plan_pieces(set, |changes| {
                cost.bytes += changes.records.len() as u64;
                pieces += 1;
                cost.added_bytes += changes.added_bytes;
                cost.merged.extend(changes.merged);
            })
        })?;
        // Each piece has a commit of its own, and may write the page again in which the one before it ended.
        cost.bytes += pieces.saturating_sub(1) * self.writer.options().page_bytes as u64;
        Ok(cost)
    }

    fn for_each_portion(
        &self,
        blocks: &[impl BlockChanges],
        mut visit: impl FnMut(&WriteSet<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut portions = Portions::new(blocks, self.writer.options());
        while !portions.is_done() {
            let batch = portions.take(self.gaps(), None);
            visit(&batch.write_set(StorageRoots::Computed).with_layout(self.layout))?;
        }
        Ok(())
    }

    /// A set writes a page for each edit at most, and little more than the whole state.
    fn most_bytes(&self, set: &WriteSet<'_>) -> u64 {
        let pages_bytes = set.edits.len() * 2 * self.writer.options().largest_page_bytes();
        let new_bytes: usize = set.edits.iter().map(Edit::bytes).sum();
        let state_bytes = 2 * (self.writer.space().live_bytes() + new_bytes as u64);
        state_bytes.min(pages_bytes as u64)
    }
}

/// A plan leaves out its commit and the copies of its clear records. Nor does the plan of a piece
/// know what the pieces before it will have done to its pages.
fn with_margin(planned_bytes: u64) -> u64 {
    planned_bytes + planned_bytes / 4
}
