//! Blocks whose root cannot be compared before they are written: those for a store that is not
//! complete, and those that are too large for one write.
//!
//! None of this moves the base. A block *on trial* is all or nothing: unless it gives its root, the
//! next opening takes back all that it wrote, whatever has failed meanwhile.
//!
//! A store without its base can check no block before the last. There a block can be taken back until
//! the next is built on it, which shows that the validators have not replaced it.

use larkspur_chain::{BlockChanges, TrustedHeader};

use super::{Store, Written};
use crate::Result;
use crate::meta::{Meta, NextBlock};
use crate::write::{Changes, Durability, Portions, StorageRoots};

impl Store {
    /// Applies blocks to whatever parts of the state are here, so that they need not be healed. This
    /// is durable at once, since a block may be larger than what is allowed to wait for a checkpoint.
    /// `next_block` is the block that follows them.
    ///
    /// Nothing is checked against a root, and nothing needs to be: every hash is still computed
    /// from the stored leaves, so whatever this leaves wrong, healing finds.
    pub fn roll_forward(
        &mut self,
        blocks: &[impl BlockChanges],
        next_block: NextBlock,
    ) -> Result<Written> {
        self.write_blocks(blocks, StorageRoots::ComputedUnlessOwed, |meta| {
            meta.next_block = Some(next_block)
        })
    }

    /// Durably applies the blocks from [`Self::tip`] up to `header` to a store that a heal left
    /// unfinished, or that are [too large](crate::Error::TooLarge) to prepare, and makes `header` the tip.
    ///
    /// A heal changes only leaves that later blocks change too, and blocks overwrite them. So the
    /// store is complete at `header` once that is no older than any root that was healed to.
    pub fn replay(
        &mut self,
        blocks: &[impl BlockChanges],
        header: TrustedHeader,
    ) -> Result<Written> {
        self.write_blocks(blocks, StorageRoots::Computed, |meta| {
            meta.replayed = Some(header.clone());
            meta.next_block = None;
        })
    }

    /// Writes blocks a portion at a time, and has `finish` change the state after the last.
    fn write_blocks(
        &mut self,
        blocks: &[impl BlockChanges],
        roots: StorageRoots,
        finish: impl Fn(&mut Meta),
    ) -> Result<Written> {
        let mut portions = Portions::new(blocks, self.writer.options());
        // Over a heal, any number of such writes may follow each other, and they count as the heal's do.
        let is_large = self.head().is_some() || self.must_reopen();
        let mut debts = Vec::new();
        loop {
            let owed = (roots == StorageRoots::ComputedUnlessOwed).then(|| self.writer.debts());
            let batch = portions.take(self.gaps(), owed);
            let set = batch.write_set(roots).with_layout(self.layout);
            if portions.is_done() {
                let mut written = self.write_in_pieces(&set, is_large, finish)?;
                debts.append(&mut written.debts);
                return Ok(Written { debts, ..written });
            }
            debts.append(&mut self.write_in_pieces(&set, is_large, |_| {})?.debts);
        }
    }

    /// Replays blocks on trial, over a store that [has its base](Self::has_base), and declares `header`.
    ///
    /// Fails with [`Error::Incomplete`](crate::Error::Incomplete) if they do not give all of that root. After any error the
    /// store must be opened again, and is then complete at its base.
    pub fn try_blocks(
        &mut self,
        blocks: &[impl BlockChanges],
        header: TrustedHeader,
    ) -> Result<Written> {
        assert!(self.has_base(), "there is a root to go back to");
        // Whole files can be removed even from a full disk.
        self.writer.start_file()?;
        self.begin_trial()?;
        let written = self.replay(blocks, header.clone())?;
        self.declare(header)?;
        Ok(written)
    }

    /// Replays the block of `header` over a store that has lost its base to a heal. It stays provisional
    /// if there is room, until the next such block. An earlier one that it does not follow must be
    /// [taken back](Self::take_back) first.
    pub fn replay_unchecked(
        &mut self,
        blocks: &[impl BlockChanges],
        header: TrustedHeader,
    ) -> Result<Written> {
        if self.has_unchecked_block() {
            self.make_final()?;
        }
        // A full disk makes a small block no more final than a small heal.
        self.make_room_to_heal()?;
        let Some(bytes) = self.make_room_to_take_back(blocks)? else {
            return self.replay(blocks, header);
        };
        // There may be any number of such blocks, and every file is kept open. So they share files, unless
        // the disk could then lack the room to copy what comes before this one.
        let log = &self.writer.shared().log;
        let copy_bytes = u64::from(log.end().offset) + self.writer.options().file_bytes;
        if !log.folder().has_room(bytes + copy_bytes)? {
            self.writer.start_file()?;
        }
        // No crash may leave a part of it, which the next block would make final.
        self.begin_trial()?;
        let written = self.replay(blocks, header)?;
        let meta = Meta { on_trial: false, ..self.writer.meta().clone() };
        self.writer.apply(Changes::default(), meta, Durability::Now)?;
        Ok(written)
    }

    /// Whether it has [such a block](Self::replay_unchecked) that can still be taken back.
    pub fn has_unchecked_block(&self) -> bool {
        self.writer.meta().provisional && !self.has_base()
    }

    /// Has the next opening take back the provisional writes, and any that follow them. The store must
    /// [have its base](Self::has_base), or an [unchecked block](Self::has_unchecked_block).
    pub fn take_back(&mut self) -> Result<()> {
        assert!(self.has_base() || self.has_unchecked_block(), "there is a state to go back to");
        // If this failed on a full disk, the cleaning after it would make the block final.
        if self.has_unchecked_block() {
            self.maintenance.release_reserve(&self.writer)?;
        }
        self.writer.start_file()?;
        self.begin_trial()
    }

    fn begin_trial(&mut self) -> Result<()> {
        let meta = Meta { on_trial: true, ..self.writer.meta().clone() };
        self.write_unchecked(Changes::default(), meta, Durability::Now, true).map(drop)
    }

    /// Whether it has writes that only an opening can take back.
    pub fn must_reopen(&self) -> bool {
        self.writer.meta().on_trial
    }
}
