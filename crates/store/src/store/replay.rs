//! The *replay*: many missed blocks, applied in one pass in the order of their keys.
//!
//! A store that is larger than the page cache reads a page from the device for each change. A replay reads each page
//! once, and neighbours together, so it never takes much longer than reading the store (journal/coming-back.md).
//!
//! A wrong block must cost nothing, and to work out the root first takes a second pass. So the writes are made
//! [on trial](super::trial) for as long as they can be taken back. If that ends early, the root of the remaining changes is
//! worked out before the next write. Once the root is known to be right, the writes are those of a heal.
//!
//! Each write says how far the replay has come, and the next opening goes on from there.

use std::cell::RefCell;
use std::thread::{self, Scope, ScopedJoinHandle};

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{BlockBody, TrustedHeader};
use larkspur_trie::Path;

use super::blocks::{DOES_NOT_FOLLOW, check_run, decode};
use super::pieces::Goal;
use super::writes::Evidence;
use super::{Applied, Store};
use crate::error::require;
use crate::files::{Log, Read};
use crate::index::Walk;
use crate::position::{Progress, Replayed};
use crate::write::{Batch, Changes, Durability, Portions, StorageRoots, root_in_order};
use crate::{DebtChange, Error, Gaps, Result};

/// A portion reads as much as the memory of a write, which is for its pages and for its lists, and at most this. Two
/// portions must fit the page cache.
const MAX_READ_BYTES: usize = 128 << 20;

/// New deltas take about this many times the size of their blocks, and the deltas that they repeat up to that many.
const NEW_DELTAS_COST: u64 = 2;
const OLD_DELTAS_COST: u64 = 16;

/// When a [replay](Store::replay) compares its root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RootCheck {
    /// Before it writes. It then reads its pages twice.
    First,
    /// As late as costs no held root. Those may not be readable meanwhile, and if the root is wrong they come back only
    /// when the store is [opened again](Store::must_reopen).
    Late,
}

/// The changes that one write of a replay makes.
struct Portion {
    batch: Batch,
    /// How far the replay has come before them.
    from: Replayed,
    /// The I/Os for their pages and deltas.
    reads: Vec<Read>,
}

/// How a pass over the changes has ended.
enum End {
    Done,
    /// The caller has stopped it.
    Stopped,
    /// Its next write could not have been taken back.
    TrialOver,
    WrongRoot,
}

impl Store {
    /// How much can be [reserved](Self::reserve_for_replay). There is none if the store finds its pages in the page
    /// cache, and so gains nothing by a replay. Nor is there if the disk could not take the largest replay beside the base.
    pub fn replay_room_bytes(&self) -> Option<usize> {
        if self.log().cold_reads() == 0 {
            return None;
        }
        let room_bytes = self.maintenance.room_for_replay(&self.writer);
        let block_bytes = (room_bytes + self.writer.options().saved_blocks_bytes()) as u64;
        let gathered_bytes = self.writer.shared().blocks.extra_bytes();
        let bytes = block_bytes.saturating_sub(gathered_bytes) + self.bytes_to_replay(block_bytes);
        self.maintenance.has_disk_for(&self.writer, bytes).then_some(room_bytes)
    }

    /// About what a replay of so many `block_bytes` writes.
    fn bytes_to_replay(&self, block_bytes: u64) -> u64 {
        let old_bytes = self.writer.space().delta_bytes().min(OLD_DELTAS_COST * block_bytes);
        NEW_DELTAS_COST * block_bytes + old_bytes
    }

    /// What is reserved now.
    pub fn replay_bytes(&self) -> usize {
        self.writer.shared().blocks.replay_bytes() as usize
    }

    /// Leaves `bytes` to blocks that wait for a replay, in place of any before: of the memory that held roots
    /// leave, and in the block log. It may have to compact for that, and asks `go_on` before each step.
    pub fn reserve_for_replay(&mut self, bytes: usize, go_on: impl Fn() -> bool) -> Result<()> {
        if bytes == self.replay_bytes() {
            return Ok(());
        }
        self.writer.shared().blocks.set_replay_bytes(bytes as u64);
        self.drop_roots_without_room(0);
        self.maintenance.allow_deltas(&self.writer, self.reader.latest().is_some());
        if bytes > 0 {
            self.maintenance.compact_before_replay(&mut self.writer, bytes as u64, &go_on)?;
        }
        self.publish_disk_use();
        Ok(())
    }

    /// Finds out at an opening whether pages are cached, and reserves room for blocks that an earlier one has gathered.
    pub(super) fn prepare_for_replay(&mut self) {
        if !self.has_base() || self.writer.is_set_back() {
            return;
        }
        let shared = self.writer.shared();
        let first_page = |nibble| {
            let mut walk = Walk::accounts(*Path::ROOT.child(nibble).first_key());
            walk.next_pages(&shared.index.read(), 1).pop()
        };
        for page in (0..16).filter_map(first_page) {
            if !shared.log.seems_cached(page.stored.records()) {
                break;
            }
        }
        let has_begun = self.position().progress().replayed.is_some();
        shared.blocks.resume_replay(self.writer.options().history_bytes as u64, has_begun);
    }

    /// Applies peers' consecutive `blocks`, of which the first follows the [tip](Self::tip). The validators must have
    /// signed a child of each. It asks `go_on` before each write, and returns `None` if that has ended it.
    ///
    /// If they do not give their root, the store has the state and the roots that it had at its base, at once or when
    /// it has been [opened again](Self::must_reopen).
    pub fn replay(
        &mut self,
        blocks: &[(TrustedHeader, Bytes)],
        check: RootCheck,
        go_on: impl Fn() -> bool,
    ) -> Result<Option<Applied>> {
        check_run(blocks)?;
        require(self.tip().is_some_and(|tip| tip.hash() == blocks[0].0.parent), DOES_NOT_FOLLOW)?;
        let is_from_base = self.head().is_some();
        if is_from_base {
            let bytes: u64 = blocks.iter().map(|(_, block)| block.len() as u64).sum();
            let written_bytes = self.bytes_to_replay(bytes) + self.writer.undo_log().bytes();
            self.maintenance.compact_before_replay(&mut self.writer, written_bytes, &go_on)?;
        }
        let (bodies, header) = decode(blocks);
        let written_before = self.writer.written_bytes();
        let mut debts = Vec::new();
        let end = self.make_passes(&bodies, header, check, &mut debts, &go_on);
        self.reader.set_replayed_share(None);
        match end? {
            End::Done => {}
            End::Stopped | End::TrialOver => return Ok(None),
            End::WrongRoot => {
                if self.head().is_none() && self.has_base() {
                    self.roll_back()?;
                }
                return Ok(Some(Applied::WrongRoot));
            }
        }

        let meta = self.writer.meta().clone();
        // They may name code that they do not bring, and that has been collected since their root was compared.
        if !self.is_complete_at(header.root) {
            let written_to = Some(header.clone());
            let progress = Progress { written_to, ..Progress::toward(header.number) };
            self.write_unchecked(Changes::default(), meta, progress, Durability::Now, false)?;
            return Ok(Some(Applied::Waiting(self.written(debts, true))));
        }
        let evidence = if is_from_base { Evidence::Blocks } else { Evidence::Root };
        self.write_and_hold(Changes::default(), meta, header.clone(), evidence)?;
        self.drop_roots_without_room(0);
        let written_bytes = self.writer.written_bytes() - written_before;
        self.maintenance.compact_after_replay(&mut self.writer, written_bytes, &go_on)?;
        self.publish_disk_use();
        Ok(Some(if is_from_base {
            Applied::Checked
        } else {
            Applied::Unchecked(self.written(debts, true))
        }))
    }

    /// Writes what is left of the `blocks` up to `header`, unless their root is wrong, and adds to `debts`.
    fn make_passes(
        &mut self,
        blocks: &[BlockBody],
        header: &TrustedHeader,
        check: RootCheck,
        debts: &mut Vec<DebtChange>,
        go_on: &dyn Fn() -> bool,
    ) -> Result<End> {
        let first =
            Replayed { last: header.hash(), account: B256::ZERO, slot: B256::ZERO, root: None };
        let begun = self.position().progress().replayed.filter(|it| it.last == first.last);
        let mut from = begun.map_or(first, |begun| *begun);
        if from.root.is_none() {
            let may_try = self.head().is_some() || self.position().is_on_trial();
            if check == RootCheck::Late && may_try {
                match self.write_portions(blocks, header, &mut from, debts, go_on)? {
                    End::TrialOver => {}
                    End::Done if !self.is_complete_at(header.root) => return Ok(End::WrongRoot),
                    end => return Ok(end),
                }
            }
            match self.compare_root(blocks, header, &from, go_on)? {
                End::Done => from.root = Some(header.root),
                end => return Ok(end),
            }
        }
        self.write_portions(blocks, header, &mut from, debts, go_on)
    }

    /// Writes the changes `from` there on, and moves that to each portion that it begins. The device reads for each
    /// portion while the one before it is planned.
    fn write_portions(
        &mut self,
        blocks: &[BlockBody],
        header: &TrustedHeader,
        from: &mut Replayed,
        debts: &mut Vec<DebtChange>,
        go_on: &dyn Fn() -> bool,
    ) -> Result<End> {
        let is_on_trial = from.root.is_none();
        // Comparing the root counts as half of the work, and writing as the other half.
        let share = |written: f64| if is_on_trial { written } else { written.midpoint(1.0) };
        let mut portions = self.portions_from(blocks, from);
        self.reader.set_replayed_share(Some(share(portions.share_taken())));
        let shared = self.writer.shared().clone();
        let mut portion = self.take_portion(&mut portions, from);
        shared.log.prefetch_in_turn(&portion.reads);
        while go_on() {
            self.reader.set_replayed_share(Some(share(portions.share_taken())));
            *from = portion.from;
            let mut next = (!portions.is_done()).then(|| self.take_portion(&mut portions, from));
            let is_written = thread::scope(|scope| {
                if let Some(next) = &mut next {
                    prefetch(scope, &shared.log, std::mem::take(&mut next.reads));
                }
                let set =
                    portion.batch.write_set(StorageRoots::Computed).with_layout(self.layout());
                let goal = Goal::Replay(header.number, from);
                if is_on_trial {
                    return self.write_on_trial(&set, goal, debts);
                }
                debts.append(&mut self.write_in_pieces(&set, false, goal)?.debts);
                Ok(true)
            })?;
            match next {
                _ if !is_written => return Ok(End::TrialOver),
                Some(next) => portion = next,
                None => return Ok(End::Done),
            }
        }
        Ok(End::Stopped)
    }

    /// Finds out whether the changes `from` there on give the root of `header`. It reads as their writes would.
    fn compare_root(
        &self,
        blocks: &[BlockBody],
        header: &TrustedHeader,
        from: &Replayed,
        go_on: &dyn Fn() -> bool,
    ) -> Result<End> {
        let left = self.portions_from(blocks, from);
        let stopped = Error::Io("the replay has been stopped".into());
        let root = thread::scope(|scope| {
            // The changes that have not been read for, where the last portion that has begins, and the thread for that.
            let unread = RefCell::new((self.portions_from(blocks, from), Default::default(), None));
            root_in_order(&self.writer, &left, &|account, slot| {
                let (portions, begins, reading) = &mut *unread.borrow_mut();
                while *begins <= (*account, *slot) && !portions.is_done() {
                    if !go_on() {
                        return Err(stopped.clone());
                    }
                    let share = left.share_taken().midpoint(portions.share_taken());
                    self.reader.set_replayed_share(Some(share));
                    let next = self.take_portion(portions, from);
                    *begins = (next.from.account, next.from.slot);
                    if let Some(earlier) = reading.take() {
                        ScopedJoinHandle::join(earlier).ok();
                    }
                    *reading = prefetch(scope, self.log(), next.reads);
                }
                Ok(())
            })
        });
        match root {
            Ok(root) if root == Some(header.root) => Ok(End::Done),
            Ok(_) => Ok(End::WrongRoot),
            Err(error) if error == stopped => Ok(End::Stopped),
            Err(error) => Err(error),
        }
    }

    fn portions_from<'a>(
        &self,
        blocks: &'a [BlockBody],
        from: &Replayed,
    ) -> Portions<'a, BlockBody> {
        let mut portions = Portions::new(blocks, self.writer.options());
        portions.skip_to(from.account, from.slot);
        portions.set_most_items(self.read_bytes() / self.writer.options().page_bytes);
        portions
    }

    /// What a portion should read.
    fn read_bytes(&self) -> usize {
        self.writer.options().write_bytes.saturating_mul(2).min(MAX_READ_BYTES)
    }

    /// The next portion of the blocks of this `replay`. What that reads decides the size of the one after it.
    fn take_portion(&self, portions: &mut Portions<'_, BlockBody>, replay: &Replayed) -> Portion {
        let (account, slot) = portions.next_keys();
        let batch = portions.take(&Gaps::default(), None);
        let index = self.writer.shared().index.read();
        let edits = batch.write_set(StorageRoots::Computed).edits;
        let pages =
            edits.iter().filter_map(|it| index.page_above(it.tree, &Path::new(&it.span.first, 64)));
        let mut records = Vec::from_iter(pages.flat_map(|page| page.records()));
        records.sort_unstable();
        records.dedup();

        let reads = self.log().dense_reads(&records);
        let bytes: u64 = reads.iter().map(Read::cached_bytes).sum();
        let fitting = edits.len() as u64 * self.read_bytes() as u64 / bytes.max(1);
        // The slots of one contract may share their pages far more than what comes after them.
        let most = (2 * edits.len()).min(self.writer.options().portion_items());
        portions.set_most_items(most.min(fitting as usize));
        drop(edits);
        Portion { batch, from: Replayed { account, slot, ..replay.clone() }, reads }
    }
}

/// Has the device do `reads` in the background. If no thread starts, each page is read when it is needed.
fn prefetch<'scope>(
    scope: &'scope Scope<'scope, '_>,
    log: &'scope Log,
    reads: Vec<Read>,
) -> Option<ScopedJoinHandle<'scope, ()>> {
    let builder = thread::Builder::new().name("store-prefetch".into());
    builder.spawn_scoped(scope, move || log.prefetch_in_turn(&reads)).ok()
}
