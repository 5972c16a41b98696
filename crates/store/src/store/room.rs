//! Making room for blocks before they are written, under the size limit and on the disk.
//!
//! A block is all or nothing, so the pages that it replaces outlast it. If it would take the folder past
//! its limit, the store cleans. If that is too little, the block gets a [sparing](Layout::Sparing) layout.

use larkspur_chain::BlockChanges;

use super::{Prepared, Store};
use crate::Result;
use crate::pages::Edit;
use crate::write::{Layout, Portions, StorageRoots, WriteSet};

impl Store {
    /// Prepares blocks that are to be committed, so that they keep the folder within its size limit.
    pub fn prepare_with_room(&mut self, blocks: &[impl BlockChanges]) -> Result<Prepared> {
        self.layout = Layout::Usual;
        let prepared = self.prepare(blocks)?;
        let bytes = prepared.changes.records.len() as u64;
        if !self.maintenance.would_pass_limit(&self.writer, bytes) {
            return Ok(prepared);
        }
        // Cleaning moves pages, and the plan is then void.
        drop(prepared);
        self.fit_under_limit(blocks, bytes)?;
        self.prepare(blocks)
    }

    /// Whether the disk has room to [try](Self::try_blocks) these blocks, after cleaning if need be.
    /// They then keep the folder within its size limit too. That changes nothing of the state.
    pub fn make_room_to_try(&mut self, blocks: &[impl BlockChanges]) -> Result<bool> {
        self.layout = Layout::Usual;
        // Only a block that may not fit is worth planning twice.
        let most_bytes = self.sum_portions(blocks, |set| Ok(self.most_bytes(set)))?;
        if self.fits(most_bytes) && !self.maintenance.would_pass_limit(&self.writer, most_bytes) {
            return Ok(true);
        }
        let bytes = self.fit_under_limit(blocks, self.bytes_to_write(blocks)?)?;
        if !self.fits(bytes) {
            self.maintenance.make_room(&mut self.writer, bytes)?;
        }
        Ok(self.fits(bytes))
    }

    /// Whether a submitted block of `bytes` can be kept beside the leaves that it brings, after cleaning if
    /// need be. The usual slack always has room for the largest. A smaller one may not.
    pub fn make_room_to_keep(&mut self, bytes: usize) -> Result<bool> {
        if bytes <= self.writer.options().saved_blocks_bytes() {
            return Ok(true);
        }
        let bytes = 2 * bytes as u64;
        self.maintenance.make_room_under_limit(&mut self.writer, bytes)?;
        Ok(!self.maintenance.would_pass_limit(&self.writer, bytes))
    }

    /// Cleans, and chooses the layout for `blocks`, which write `usual_bytes` in the usual one.
    /// Returns about what they write then.
    fn fit_under_limit(&mut self, blocks: &[impl BlockChanges], usual_bytes: u64) -> Result<u64> {
        self.maintenance.make_room_under_limit(&mut self.writer, usual_bytes)?;
        if !self.maintenance.would_pass_limit(&self.writer, usual_bytes) {
            return Ok(usual_bytes);
        }
        self.layout = Layout::Sparing;
        let bytes = self.bytes_to_write(blocks)?;
        // Each new delta repeats the one before it, so this shortens the write as well.
        self.maintenance.repack_under_limit(&mut self.writer, bytes)?;
        Ok(bytes)
    }

    fn bytes_to_write(&self, blocks: &[impl BlockChanges]) -> Result<u64> {
        self.sum_portions(blocks, |set| self.planned_bytes(set))
    }

    fn sum_portions(
        &self,
        blocks: &[impl BlockChanges],
        bytes_of: impl Fn(&WriteSet<'_>) -> Result<u64>,
    ) -> Result<u64> {
        let mut portions = Portions::new(blocks, self.writer.options());
        let mut bytes = 0;
        while !portions.is_done() {
            let batch = portions.take(self.gaps(), None);
            bytes += bytes_of(&batch.write_set(StorageRoots::Computed).with_layout(self.layout))?;
        }
        Ok(bytes)
    }

    /// A set writes a page for each edit at most, and little more than the whole state.
    fn most_bytes(&self, set: &WriteSet<'_>) -> u64 {
        let pages_bytes = set.edits.len() * 2 * self.writer.options().page_limit(usize::MAX);
        let new_bytes: usize = set.edits.iter().map(Edit::bytes).sum();
        let state_bytes = 2 * (self.writer.space().live_bytes() + new_bytes as u64);
        state_bytes.min(pages_bytes as u64)
    }
}
