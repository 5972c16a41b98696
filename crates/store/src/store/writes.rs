//! Writes of what peers have proven, and the write after which a root is held.

use larkspur_chain::{BlockChanges, TrustedHeader};
use larkspur_trie::Proven;

use super::blocks::{DOES_NOT_FOLLOW, check_form};
use super::pieces::Goal;
use super::{Prepared, Store, Written};
use crate::error::require;
use crate::meta::Meta;
use crate::position::{Progress, Step};
use crate::recovery::{self, Provisional};
use crate::write::{
    Changes, Durability, Portions, StorageRoots, WriteSet, plan_piece, plan_portions,
};
use crate::{DebtChange, Error, Packed, Proofs, Result, proof_log};

/// What shows that the store is at a header.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Evidence {
    /// Blocks have led there from all of the base's state. If that was one block, the node may confirm it.
    Blocks,
    /// It has that root, which may be the work of a heal.
    Root,
}

impl Store {
    /// Makes the local tree agree with `proven` in the spans that it covers.
    ///
    /// Storage is written only where it is owed, so a late range cannot undo a finished tree, and
    /// no slot outlives its account. A store that holds roots keeps them through a small heal.
    pub fn write(&mut self, proven: &Proven) -> Result<Written> {
        self.write_all(std::slice::from_ref(proven))
    }

    /// Does the same for several that were proven against one root, as one write if that fits. That takes less
    /// work for each, and a large one is spread over the cores.
    pub fn write_all(&mut self, proven: &[Proven]) -> Result<Written> {
        let pack = |proven| Packed::new(proven, self.writer.options());
        self.write_packed(0, &Vec::from_iter(proven.iter().map(pack)))
    }

    /// Does the same for what has been [packed](crate::Reader::pack) on other threads, and notes the number of that root
    /// as a [target](Progress::highest_target).
    pub fn write_packed(&mut self, pivot: u64, packed: &[Packed]) -> Result<Written> {
        let set = WriteSet::of_packed(packed).with_layout(self.layout());
        self.write_in_pieces(&set, false, Goal::Toward(pivot))
    }

    /// Does the same without packing, for healed leaves, which go into pages that exist.
    pub fn write_toward(&mut self, pivot: u64, proven: &[Proven]) -> Result<Written> {
        self.write_in_pieces(
            &WriteSet::of_proven(proven).with_layout(self.layout()),
            false,
            Goal::Toward(pivot),
        )
    }

    /// Keeps the local tree as it is now for the [shared](crate::Reader::share) pivots before `number`, unless they have
    /// been left before. Call it before leaves are changed to those of that root.
    pub fn leave_pivots_before(&mut self, number: u64) {
        if let Some(pivot) = self.reader.leave_pivots_before(number) {
            self.writer.note_pivot_view(pivot);
        }
    }

    /// What earlier openings have [saved](crate::Reader::save_proofs) of a download that is not complete yet.
    pub fn saved_proofs(&self) -> Option<Proofs> {
        self.position().base().is_none().then(|| proof_log::read(&self.writer.shared().log))?
    }

    /// Makes a write whose resulting root is not compared with any header's. With `keeps_base` it
    /// is provisional even if that leaves the disk short of room.
    pub(super) fn write_unchecked(
        &mut self,
        changes: Changes,
        meta: Meta,
        progress: Progress,
        least: Durability,
        keeps_base: bool,
    ) -> Result<Written> {
        // Readers must stop seeing the held roots before this write lets their records go.
        if self.is_heal_too_large() {
            self.reader.drop_held_roots();
        }
        let holds_roots = self.reader.latest().is_some();
        self.provisional = self.provisional().with(&changes);
        let keeps_base = keeps_base
            || self.must_reopen()
            || holds_roots
            || self.keeps_base_beside(changes.records.len() as u64);
        let durability = if holds_roots { Durability::Now } else { least };
        let meta = meta.after(Step::Write { keeps_base, progress });
        let mut debts = self.writer.apply(changes, meta, durability)?;
        debts.extend(recovery::list_unlisted_debts(&mut self.writer)?);
        self.drop_orphans_if_complete()?;
        // What damage had cost is back. From now on the store says that it has its base, so that must last.
        if self.head().is_some() {
            self.reader.checkpoint()?;
        }
        self.maintain()?;
        Ok(self.written(debts, durability == Durability::Now))
    }

    /// The provisional writes so far.
    pub(super) fn provisional(&self) -> Provisional {
        if self.position().is_provisional() {
            self.provisional
        } else {
            let start = self.writer.shared().log.end();
            Provisional { start, disk_bytes: 0 }
        }
    }

    /// Whether a heal has written more than it may while roots are held, or takes more memory to undo.
    /// The smallest write takes kilobytes of that.
    fn is_heal_too_large(&self) -> bool {
        let Some((_, newest)) = self.reader.latest() else { return false };
        let options = self.writer.options();
        let index = self.writer.shared().index.read();
        self.heal_bytes > options.heal_bytes
            || newest.version()
                < index.oldest_within(options.undo_bytes().saturating_sub(self.replay_bytes()))
    }

    /// Works out consecutive blocks as one step, in which each touched node is hashed once.
    /// Changes to parts of the state that have not been downloaded are left out.
    /// Fails with [`Error::TooLarge`] if that would take too much memory, and with [`Error::Invalid`] if a block is malformed.
    pub fn prepare(&self, blocks: &[impl BlockChanges]) -> Result<Prepared> {
        check_form(blocks)?;
        let mut portions = Portions::new(blocks, self.writer.options());
        let batch = portions.take(self.gaps(), Some(self.writer.debts()));
        let (changes, meta) = if portions.is_done() {
            let set = batch.write_set(StorageRoots::ComputedUnlessOwed).with_layout(self.layout);
            self.writer.make_way_for(set.edits.len());
            plan_piece(&self.writer, &set)?
        } else if self.head().is_some() {
            drop((portions, batch));
            self.writer.make_way_for(usize::MAX);
            plan_portions(&self.writer, blocks, self.layout)?
        } else {
            return Err(Error::TooLarge);
        };
        Ok(Prepared { after: (self.writer.version(), self.writer.last_commit()), changes, meta })
    }

    /// Makes prepared blocks durable, and then holds their root as `header`'s.
    ///
    /// Fails with [`Error::Incomplete`], and changes nothing, if they do not give all of that root,
    /// or if the store has been written to since they were prepared, as maintenance may do.
    /// Fails with [`Error::TooLarge`], and changes nothing, if they are right and do not fit on the disk.
    /// Fails with [`Error::Invalid`] if `header` is no later than the head, or is the next and names another parent.
    pub fn commit(&mut self, prepared: Prepared, header: TrustedHeader) -> Result<()> {
        let follows = |head: &TrustedHeader| match header.number.checked_sub(head.number) {
            Some(1) => header.parent == head.hash(),
            distance => distance > Some(1),
        };
        require(self.position().head().is_none_or(follows), DOES_NOT_FOLLOW)?;
        self.replace_head(prepared, header)
    }

    /// Like [`Self::commit`], for a header that need not descend from the head, as after a reorg. The prepared blocks
    /// then have to undo what the old branch has changed.
    pub fn replace_head(&mut self, prepared: Prepared, header: TrustedHeader) -> Result<()> {
        let Prepared { after, changes, meta } = prepared;
        let is_current =
            after == (self.writer.version(), self.writer.last_commit()) && self.head().is_some();
        if !is_current || meta.root != header.root || !changes.debts.is_empty() {
            return Err(Error::Incomplete(header.root));
        }
        if !self.fits(changes.records.len() as u64) {
            return Err(Error::TooLarge);
        }
        self.write_complete(changes, meta, header, Evidence::Blocks).map(drop)
    }

    /// Makes the state durable, and then holds it as `header`'s. It must be complete at that root.
    pub fn declare(&mut self, header: TrustedHeader) -> Result<()> {
        if !self.is_complete_at(header.root) {
            return Err(Error::Incomplete(header.root));
        }
        self.writer.forget_filled_holes();
        self.write_complete(Changes::default(), self.writer.meta().clone(), header, Evidence::Root)
            .map(drop)
    }

    /// Makes a write after which the store is complete at `header`, and holds that.
    pub(super) fn write_complete(
        &mut self,
        changes: Changes,
        meta: Meta,
        header: TrustedHeader,
        evidence: Evidence,
    ) -> Result<Written> {
        let debts = self.write_and_hold(changes, meta, header, evidence)?;
        self.maintain()?;
        Ok(self.written(debts, true))
    }

    /// The same with no step of maintenance after it. Returns its changes to debts. Every block, replay and heal ends here.
    pub(super) fn write_and_hold(
        &mut self,
        mut changes: Changes,
        mut meta: Meta,
        header: TrustedHeader,
        evidence: Evidence,
    ) -> Result<Vec<DebtChange>> {
        if evidence == Evidence::Blocks {
            meta.checked.add(self.position().base(), &header);
        }
        self.writer.drop_orphans(&mut meta, &mut changes)?;
        meta.chains_left = self.enter_chain_of(&header)?;
        let meta = meta.after(Step::Declare(header.clone()));
        let debts = self.writer.apply(changes, meta, Durability::Now)?;
        self.hold(header);
        self.forget_unchecked()?;
        Ok(debts)
    }

    pub(super) fn written(&self, debts: Vec<DebtChange>, durable: bool) -> Written {
        Written { root: self.root(), debts, stored_bytes: self.stored_bytes(), durable }
    }

    /// Orphaned storage must be gone before blocks are applied. Otherwise a block that creates an
    /// account at the same key would inherit its slots.
    pub(super) fn drop_orphans_if_complete(&mut self) -> Result<()> {
        let has_orphans = !self.writer.meta().orphans.is_empty();
        if has_orphans && self.head().is_some() && !self.writer.options().read_only {
            let mut changes = Changes::default();
            let mut meta = self.writer.meta().clone();
            self.writer.drop_orphans(&mut meta, &mut changes)?;
            self.writer.apply(changes, meta, Durability::Now)?;
        }
        Ok(())
    }
}
