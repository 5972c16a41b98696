//! Blocks that wait because the store is in a heal, and they do not give their root yet.
//!
//! A heal changes only leaves that later blocks change too, and blocks overwrite them. So the blocks after the
//! base make the store complete once they reach the highest root that it was healed toward. Until then nothing
//! shows whether they are right, and validators may yet replace the last. They wait in the block log.
//!
//! A heal can span more blocks than the memory or the size limit allows. All but the last are then written
//! unchecked, as they are to a download. The validators have signed a child of each. They may have given that branch up
//! all the same, so their blocks are written provisionally for as long as there is room, and are rolled back when they begin
//! again from the base.
//!
//! A store can also become complete at its base again, as when what damage had cost comes back. The blocks go on
//! waiting then. Only the engine may apply them, since the network may have been restarted without them.

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;

use super::blocks::decode;
use super::pieces::Goal;
use super::{Sender, Store, Written};
use crate::position::Step;
use crate::write::StorageRoots;
use crate::{Result, SavedBlock};

/// Each new block has the root of all that wait worked out again, so there must not be thousands.
const MOST_WAITING: usize = 128;

/// The blocks that have been taken and not checked, ascending.
#[derive(Default)]
pub(super) struct Unchecked {
    pub blocks: Vec<(TrustedHeader, Bytes)>,
    /// The hash of the last header that peers have brought in this opening.
    last_fetched: Option<B256>,
}

impl Store {
    /// The header whose next block is to be applied: that of the last block since the base, or the base.
    pub fn tip(&self) -> Option<TrustedHeader> {
        let waiting = self.waiting_blocks().last().map(|(header, _)| header.clone());
        waiting.or_else(|| self.position().progress().written_to).or_else(|| self.base())
    }

    /// The hashes of the headers whose blocks it has taken, and has yet to apply.
    pub fn waiting_hashes(&self) -> Vec<B256> {
        self.waiting_blocks().iter().map(|(header, _)| header.hash()).collect()
    }

    /// Those of the unchecked blocks that go on from what is in the log.
    fn waiting_blocks(&self) -> &[(TrustedHeader, Bytes)] {
        let blocks = &self.unchecked.blocks;
        let position = self.position();
        let child_of =
            |base: &TrustedHeader| blocks.iter().position(|it| it.0.parent == base.hash());
        // After two headers for one number, peers' blocks may name the rival of the last written one as their parent.
        let after_written = || {
            let written = position.progress().written_to.filter(|_| position.head().is_none())?;
            blocks.iter().position(|it| it.0.number.checked_sub(1) == Some(written.number))
        };
        let first = position.base().and_then(child_of).or_else(after_written);
        first.map_or(&[], |first| &blocks[first..])
    }

    /// The blocks that wait in a complete store, as far as they give their root.
    pub fn right_waiting_blocks(&self) -> Result<Vec<SavedBlock>> {
        let waiting = if self.head().is_some() { self.waiting_blocks() } else { &[] };
        // The validators have signed a child of all but the last.
        for count in (1..=waiting.len()).rev().take(2) {
            let (blocks, header) = decode(&waiting[..count]);
            if self.root_after(&blocks)? == Some(header.root) {
                return Ok(waiting[..count].iter().map(SavedBlock::of).collect());
            }
        }
        Ok(Vec::new())
    }

    /// The waiting blocks up to the parent of `header`, if that is one of them.
    pub(super) fn waiting_before(&self, header: &TrustedHeader) -> &[(TrustedHeader, Bytes)] {
        let waiting = self.waiting_blocks();
        let parent = waiting.iter().position(|(it, _)| it.hash() == header.parent);
        parent.map_or(&[], |last| &waiting[..=last])
    }

    /// `blocks`, after the waiting ones that lead to them. Nothing if they show that the validators have
    /// replaced the last of those. That one is dropped, and the right one has to come first.
    pub(super) fn after_waiting_blocks(
        &mut self,
        blocks: &[(TrustedHeader, Bytes)],
        sender: Sender,
    ) -> Result<Option<Vec<(TrustedHeader, Bytes)>>> {
        let (first, _) = &blocks[0];
        let mut run = self.waiting_blocks().to_vec();
        run.retain(|(header, _)| header.number < first.number);
        // To drop a peer's block would only have the same one fetched again.
        let stays = |hash| hash == first.parent || Some(hash) == self.unchecked.last_fetched;
        if run.pop_if(|(header, _)| !stays(header.hash())).is_some() {
            return self.set_unchecked(run).map(|()| None);
        }
        run.extend_from_slice(blocks);
        if sender == Sender::Peer {
            self.unchecked.last_fetched = blocks.last().map(|(header, _)| header.hash());
        }
        Ok(Some(run))
    }

    /// Durably makes `run` the blocks that wait.
    pub(super) fn let_wait(
        &mut self,
        mut run: Vec<(TrustedHeader, Bytes)>,
        sender: Sender,
    ) -> Result<Written> {
        let bytes: usize = run.iter().map(|(_, block)| block.len()).sum();
        let fits = run.len() <= MOST_WAITING && bytes <= self.writer.options().saved_blocks_bytes();
        let written = if fits || run.len() == 1 {
            // Without the heal's writes, a crash would leave a complete store, for which nothing waits.
            self.reader.checkpoint()?;
            self.written(Vec::new(), true)
        } else {
            if sender == Sender::Validator {
                self.begin_tentative(bytes as u64)?;
            }
            let earlier = Vec::from_iter(run.drain(..run.len() - 1));
            let (blocks, header) = decode(&earlier);
            self.write_blocks(&blocks, StorageRoots::Computed, Goal::Past(header))?
        };
        self.set_unchecked(run)?;
        Ok(written)
    }

    /// Makes the next writes provisional, if there is room for `bytes` of them. No garbage can go meanwhile, so all
    /// of it goes first.
    fn begin_tentative(&mut self, bytes: u64) -> Result<()> {
        if self.position().kept().is_some() || self.has_lost_records() {
            return Ok(());
        }
        self.maintenance.compact_for(&mut self.writer, u64::MAX)?;
        if !self.maintenance.can_wait_for(&self.writer, bytes) {
            return Ok(());
        }
        self.begin_file_with(Step::BeginTentative)
    }

    /// Compacts if that cannot wait until after a write of `bytes`, and returns whether it has. The state under
    /// those writes is pinned, so that their own garbage can go. If that is too little, they stay for good.
    pub(super) fn compact_among_tentative(&mut self, bytes: u64) -> Result<bool> {
        let is_open = self.position().is_tentative() && !self.must_reopen();
        if !is_open || self.maintenance.can_wait_for(&self.writer, bytes) {
            return Ok(false);
        }
        let version = self.writer.version();
        if self.position().is_provisional() {
            self.maintenance.pin(&mut self.writer)?;
        }
        self.maintenance.compact_for(&mut self.writer, bytes)?;
        // The next block is saved after this write.
        let with_block = bytes + self.writer.options().block_log_bytes();
        if !self.maintenance.has_disk_for(&self.writer, bytes)
            || !self.maintenance.fits_under_limit(&self.writer, with_block)
        {
            self.give_up_base()?;
            self.maintenance.compact_for(&mut self.writer, bytes)?;
        }
        Ok(self.writer.version() != version)
    }

    /// Forgets the unchecked blocks of a store that has declared a header, or rolls back the heal that they wait for.
    pub(super) fn forget_unchecked(&mut self) -> Result<()> {
        if self.unchecked.blocks.is_empty() { Ok(()) } else { self.set_unchecked(Vec::new()) }
    }

    pub(super) fn set_unchecked(&mut self, run: Vec<(TrustedHeader, Bytes)>) -> Result<()> {
        self.save_unchecked(&run)?;
        self.unchecked.blocks = run;
        Ok(())
    }
}
