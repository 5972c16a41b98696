//! Handing out writes and checkpoints, and taking in their results.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_store::{Applied, ChainNotes, Position};

use super::{Context, Mode, Syncer};
use crate::chain::Headers;
use crate::jobs::{Change, Checkpoint, Outcome, Usage, Write, WriteResult};
use crate::phase::submissions::Rejection;
use crate::snap::NewWrite;

impl Syncer {
    /// How much of the checkpoint limit is taken by data that has been verified.
    pub(crate) fn backlog(&self) -> Usage {
        self.backlog.usage().plus(self.snap.unwritten_bytes())
    }

    /// See [`Backlog::is_writer_late`].
    pub(crate) fn is_writer_late(&self, now: Duration) -> bool {
        self.backlog.is_writer_late(now)
    }

    /// The writes to hand out now, given whether any replies are `verifying`.
    pub(crate) fn take_writes(&mut self, verifying: bool, now: Duration) -> Vec<Write> {
        let mut writes = self.outbox.take(&self.backlog, verifying, now);
        for write in &mut writes {
            let blocks = write.change.blocks();
            let read = blocks.first().map(|(first, _)| self.reading.count_from(first.number));
            write.is_read_ahead = read.is_some_and(|read| read >= blocks.len() as u64);
        }
        writes
    }

    /// Begins a checkpoint if one is due.
    pub(crate) fn begin_checkpoint(
        &mut self,
        headers: &Headers,
        notes: Option<ChainNotes>,
        now: Duration,
        replies_wait: bool,
    ) -> Option<Checkpoint> {
        let oldest = headers.oldest_number().min(self.fetcher.wanted().next().unwrap_or(u64::MAX));
        self.waiting_blocks.review(&self.held, oldest, self.next_to_roll());
        let unsaved_since = self.waiting_blocks.unsaved_since();
        // A replay waits until its blocks are saved, and so does the fetching of more.
        let blocks_are_due = unsaved_since
            .is_some_and(|since| self.gathering.is_waiting() || self.backlog.is_due(since, now));
        let is_due = self.are_proofs_due(now) || blocks_are_due || notes.is_some();
        if !self.backlog.begin_checkpoint(now, replies_wait, is_due) {
            return None;
        }
        Some(Checkpoint {
            blocks: blocks_are_due.then(|| self.waiting_blocks.take()),
            notes: notes.map(Box::new),
            proofs: self.take_unsaved_proofs().map(Box::new),
        })
    }

    /// The first block that the node would fetch if it crashed now, and could not go on from a tip.
    pub(super) fn next_to_roll(&self) -> u64 {
        let after_pivot =
            self.snap.pivot().map_or(u64::MAX, |pivot| pivot.number.saturating_add(1));
        let next_block = self.held.position.progress().next_block;
        let next = next_block.map_or(after_pivot, |next| next.number);
        // A download that has gone back to its fellows' pivot also fetches the blocks after that one, for their sake.
        self.pivot_of_shared_blocks().map_or(next, |it| next.min(it.number.saturating_add(1)))
    }

    pub(crate) fn on_checkpointed(&mut self) {
        self.backlog.end_checkpoint();
        self.waiting_blocks.on_saved();
    }

    /// Takes in the result of the oldest write.
    pub(crate) fn on_written(&mut self, result: WriteResult, now: Duration) {
        let WriteResult { outcome, held, submitted } = result;
        self.held = held;
        self.on_tree_changed(now);
        if self.held.newest.is_none() {
            self.follower.on_rootless(now);
        }
        match outcome {
            Outcome::Stored(stored) => self.on_stored(stored),
            Outcome::Undone(stored) => {
                self.on_stored(stored);
                self.mode = Mode::Partial;
            }
            Outcome::Rewound(stored) => {
                self.on_stored(stored);
                self.on_advanced(now);
            }
            Outcome::NotRewound(stored) => {
                self.on_stored(stored);
                self.follower.set_tip(None);
                self.mode = Mode::Partial;
            }
            Outcome::Saved => {
                self.backlog.end_write(false);
                self.submissions.on_written(submitted, Ok(()));
                if self.is_applying_blocks() {
                    self.on_complete();
                }
            }
            Outcome::Declared => {
                self.backlog.end_write(true);
                self.on_advanced(now);
            }
            Outcome::Applied(applied) => self.on_applied(applied, submitted, now),
        }
        self.pace.on_written(|write| self.backlog.is_written(write), now);
    }

    fn on_applied(&mut self, applied: Applied, submitted: Option<B256>, now: Duration) {
        let tip = self.held.tip.clone().expect("blocks go only to a store that has a base");
        let unchecked = Err(Rejection::Unchecked(tip.number.saturating_add(1)));
        match applied {
            Applied::Checked => {
                self.backlog.end_write(true);
                self.submissions.on_written(submitted, Ok(()));
                self.on_advanced(now);
            }
            Applied::Unchecked(stored) => {
                self.on_stored(stored);
                self.submissions.on_written(submitted, unchecked);
                self.on_advanced(now);
            }
            Applied::Waiting(stored) => {
                self.on_stored(stored);
                self.submissions.on_written(submitted, unchecked);
                self.follower
                    .on_blocks_fell_short(tip, self.held.position.progress().highest_target);
                self.mode = Mode::Partial;
            }
            Applied::WrongRoot => {
                self.backlog.end_write(true);
                if !self.submissions.on_written(submitted, Err(Rejection::WrongRoot)) {
                    tracing::warn!(
                        "a signed block does not give its header's root; healing instead"
                    );
                    self.follower.on_bad_block(tip.number);
                }
                if matches!(self.held.position, Position::Returning(_)) {
                    self.mode = Mode::RollingBack;
                } else {
                    self.on_complete();
                }
            }
            Applied::NoRoom => {
                self.backlog.end_write(true);
                self.submissions.on_written(submitted, Err(Rejection::NoRoom));
                self.on_complete();
            }
            Applied::MustReopen => {
                self.backlog.end_write(true);
                self.submissions.try_again(now);
                self.mode = Mode::RollingBack;
            }
        }
    }

    fn on_advanced(&mut self, now: Duration) {
        if !self.is_applying_blocks() {
            self.follower.on_heal_ended(self.base().map_or(0, |base| base.number), now);
        }
        self.follower.on_advanced();
        self.on_complete();
    }

    fn on_stored(&mut self, stored: larkspur_store::Written) {
        let (write, pivot) = self.backlog.end_write(stored.durable);
        // Its blocks may have waited for most of an interval already.
        if write == self.last_roll_write {
            self.backlog.make_checkpoint_due();
        }
        self.snap.on_written(stored, self.held.debt_count, write, pivot);
    }

    fn on_complete(&mut self) {
        let header = self.base().expect("a complete store has a base").clone();
        assert!(!self.backlog.is_writing(), "a commit is the last write handed out");
        self.snap.cancel();
        self.snap.on_complete(header.root, self.held.stored_bytes);
        if !matches!(self.mode, Mode::Committing { was_complete: true }) {
            self.has_healed = true;
            self.fresh_since = None;
        }
        self.mode = Mode::Complete(header);
    }

    /// Ends the heal pass, and applies blocks over what it has written, or undoes that.
    pub(super) fn apply_over_heal(&mut self, change: Change, now: Duration) {
        if let Some(write) = self.snap.set_pivot(None, &self.backlog) {
            self.write(write, now);
        }
        self.roller.reset();
        self.write(NewWrite { change, bytes: 0, pivot: None }, now);
        self.mode = Mode::Committing { was_complete: false };
    }

    pub(super) fn declare(&mut self, header: TrustedHeader, context: Context<'_>) {
        let age = Duration::from_millis(context.unix_ms.saturating_sub(header.timestamp_ms));
        self.snap.on_healed_at(age.div_duration_f64(self.freshness.0));
        self.pivot.on_healed(age <= self.freshness.0);
        self.commit(Change::Declare(header), context.now);
    }

    pub(super) fn commit(&mut self, change: Change, now: Duration) {
        assert!(!self.backlog.is_writing(), "a commit must see every earlier write");
        self.snap.cancel();
        self.roller.reset();
        let was_complete = matches!(self.mode, Mode::Complete(_));
        self.write(NewWrite { change, bytes: 0, pivot: None }, now);
        self.mode = Mode::Committing { was_complete };
    }

    pub(super) fn write(&mut self, NewWrite { change, bytes, pivot }: NewWrite, now: Duration) {
        self.before_write();
        let since = match change {
            Change::Healed(..) => self.healed_since.take().unwrap_or(now),
            _ => now,
        };
        if let Change::Blocks { blocks, .. }
        | Change::Replay { blocks, .. }
        | Change::RollForward(blocks, _) = &change
        {
            self.pace.on_write(self.backlog.next_write(), blocks.len(), now);
        }
        self.backlog.begin_write(bytes, pivot, since);
        self.outbox.push(change);
    }

    pub(super) fn before_write(&mut self) {
        assert!(!matches!(self.mode, Mode::Committing { .. }), "a write during a commit");
        if matches!(self.mode, Mode::Complete(_)) {
            self.mode = Mode::Partial;
        }
    }
}
