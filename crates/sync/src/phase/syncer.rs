//! Taking an open store to the next root: by blocks if it is complete and they can be had, and
//! otherwise by ranges and healing toward a pivot.

mod fellows;

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_store::{Applied, NextBlock};
use larkspur_trie::{Proven, VerifiedNodes};
use larkspur_wire::{PeerId, Reputation};

use super::block_pace::BlockPace;
use super::follower::Follower;
use super::patience::SHORT_PATIENCE;
use super::pivot::{PivotInputs, PivotSelector};
use super::readiness::{Readiness, Ready};
use super::resume::Resume;
use super::submissions::{Rejection, Submissions, Target};
use crate::Subnet;
use crate::chain::{Chain, Fetcher, Freshness, Headers};
use crate::config::{Config, RollForward};
use crate::crowd::Lots;
use crate::jobs::{
    Backlog, Change, Checkpoint, HealReply, Held, Outbox, Outcome, ReadSketches, Sketches, Usage,
    WaitingBlocks, Write, WriteResult,
};
use crate::peers::{Peer, Peers};
use crate::requests::Scheduler;
use crate::snap::{GuessResults, NewWrite, Roll, RollInputs, Roller, SnapSync};
use crate::task::{Assignment, Capacity, Pivot, Place, Task, TaskSource};

/// Healing starts this long before the download ends.
const LEAD_SECONDS: f64 = 1.0;

/// A write of blocks beside a download takes about one part in this many of the checkpoint interval. After twice
/// that, no more replies are verified.
const ROLL_TIME_DIVISOR: u32 = 8;

/// What the store is, given the writes that have been handed out.
///
/// ```text
///  Partial ──declare──▶ Committing ──▶ Complete ──blocks──▶ Committing
///     ▲     or blocks                   │                       │
///     └────── the first healed write ───┘                       ▼
///                                                           TakingBack
/// ```
#[derive(Debug)]
enum Mode {
    /// Its leaves are not known to be those of any root.
    Partial,
    /// It is complete and durable at this header's root.
    Complete(TrustedHeader),
    /// A declaration or blocks are being written, which may leave it complete at a newer root.
    /// Nothing else is decided meanwhile.
    Committing {
        /// Whether it was complete before.
        was_complete: bool,
    },
    /// A validator's block has met a heal, and the store is about to be opened again without that.
    TakingBack,
}

/// What the engine keeps from one opening of the store for the next.
#[derive(Debug, Default)]
pub(crate) struct Carried {
    pub submissions: Submissions,
}

/// The parts of the engine that a [`Syncer`] consults and does not own.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub chain: &'a Chain,
    pub peers: &'a Peers,
    pub requests: &'a Scheduler,
    pub now: Duration,
    pub unix_ms: u64,
}

/// The engine's side of one opening of the store.
#[derive(Debug)]
pub(crate) struct Syncer {
    mode: Mode,
    snap: SnapSync,
    pivot: PivotSelector,
    roller: Roller,
    /// The number of the last write of blocks that roll the store forward.
    last_roll_write: u64,
    fetcher: Fetcher,
    submissions: Submissions,
    follower: Follower,
    pace: BlockPace,
    root_interval: Duration,
    /// How long a download can wait for a write of blocks.
    roll_time: Duration,
    backlog: Backlog,
    waiting_blocks: WaitingBlocks,
    /// When the oldest of the healed leaves that wait for their write was verified.
    healed_since: Option<Duration>,
    held: Held,
    freshness: Freshness,
    readiness: Readiness,
    /// When ranges and healing last made the store complete.
    declared_at: Option<Duration>,
    outbox: Outbox,
    /// The last pivot at which pieces have been opened to fellows. They may finish it after it has left the window.
    shared_pivot: Option<TrustedHeader>,
    lots: Lots,
}

impl Syncer {
    pub(crate) fn new(
        resume: Resume,
        carried: Carried,
        config: &Config,
        chain: &Chain,
        nodes: VerifiedNodes,
    ) -> Self {
        let Resume { root, held, gaps, debts, stored_bytes, saved_blocks, .. } = resume;
        let tip = held.tip.clone().filter(|tip| chain.accepts_tip(tip));
        let rolls = config.roll_forward == RollForward::Always;
        let mut pivot =
            PivotSelector::new(&config.network, Freshness(config.max_age()), config.seed);
        if held.position.base().is_none() && stored_bytes > 0 {
            pivot.wait_for_a_recent_head();
        }
        Self {
            mode: held.position.head().cloned().map_or(Mode::Partial, Mode::Complete),
            snap: SnapSync::resume(root, stored_bytes, &gaps, debts, config, nodes),
            pivot,
            roller: Roller::resume(
                &config.network,
                held.position.progress().next_block.map(|it| it.number),
                rolls,
            ),
            last_roll_write: 0,
            fetcher: Fetcher::new(chain, config),
            submissions: carried.submissions,
            follower: Follower::new(config, tip),
            pace: BlockPace::default(),
            root_interval: config.network.root_interval,
            roll_time: config.checkpoint_interval / ROLL_TIME_DIVISOR,
            backlog: Backlog::new(config.checkpoint_bytes, config.checkpoint_interval),
            waiting_blocks: WaitingBlocks::new(
                chain.blocks().clone(),
                &saved_blocks,
                config.block_lookahead_bytes(),
            ),
            held,
            healed_since: None,
            declared_at: None,
            freshness: Freshness(config.max_age()),
            readiness: Readiness::new(Freshness(config.max_age()), config.network.root_interval),
            outbox: Outbox::default(),
            shared_pivot: None,
            lots: Lots(config.seed),
        }
    }

    /// Ends it. After a failure nothing is carried, and whoever waits is told to submit again.
    pub(crate) fn close(self) -> Carried {
        if !matches!(self.mode, Mode::TakingBack) {
            return Carried::default();
        }
        Carried { submissions: self.submissions }
    }

    pub(crate) fn snap(&self) -> &SnapSync {
        &self.snap
    }

    /// The numbers of the roots that peers may ask us for.
    pub(crate) fn served_roots(&self) -> Option<RangeInclusive<u64>> {
        if self.readiness.is_ready() { self.held.numbers.clone() } else { None }
    }

    /// The size of the state that peers may ask us for, or that we are catching up from after a restart.
    pub(crate) fn state_bytes(&self) -> Option<u64> {
        if self.readiness.is_ready() || self.is_complete() { self.held.stored_bytes } else { None }
    }

    pub(crate) fn on_files_checked(&mut self) {
        self.readiness.on_files_checked();
    }

    /// The permission to answer, at the step in which it is earned.
    pub(crate) fn update_readiness(&mut self, context: Context<'_>) -> Option<Ready> {
        let Context { chain, peers, now, unix_ms, .. } = context;
        let heard = chain.heard_head().map(|header| &**header);
        let held = self.held.newest.as_ref().filter(|held| chain.may_read(held));
        let mut held = held.map(|held| &**held);
        // A join ends at its pivot, which may be some roots old. Clients should not see it start behind.
        if let (Some(ours), Some(head)) = (held, heard)
            && self.declared_at.is_some_and(|at| now < at + SHORT_PATIENCE)
            && ours.number.saturating_add(1) < head.number
            && first_block_offered(ours.number + 1, context) == Some(ours.number + 1)
        {
            held = None;
        }
        let freshness = self.readiness.update(heard, held, peers.since_first(now), unix_ms)?;
        Some(Ready::new(freshness, chain.reader().clone()))
    }

    /// Whether the store is complete at a root, or is going from one to the next.
    pub(crate) fn is_complete(&self) -> bool {
        matches!(self.mode, Mode::Complete(_) | Mode::Committing { was_complete: true })
    }

    /// Whether blocks are being applied to a complete store.
    pub(crate) fn is_applying_blocks(&self) -> bool {
        matches!(self.mode, Mode::Committing { was_complete: true })
    }

    /// Whether the store is complete at `header`, and no submitted block is waiting.
    pub(crate) fn is_at(&self, header: &TrustedHeader) -> bool {
        matches!(&self.mode, Mode::Complete(head) if head.hash() == header.hash())
            && self.submissions.is_empty()
    }

    /// How long a complete store has been waiting for its next block.
    pub(crate) fn behind_for(&self, now: Duration) -> Duration {
        self.follower.behind_for(now)
    }

    /// Whether `peer` is asked only for blocks, because others serve a heal that is to get ahead of those.
    pub(crate) fn spares(&self, peer: &Peer) -> bool {
        self.fetcher.is_fetching() && self.follower.spares(peer)
    }

    /// Whether the present peers are bringing a store that has had a root to a fresh one.
    pub(crate) fn is_catching_up(&self, context: Context<'_>) -> bool {
        let Context { chain, peers, now, unix_ms, .. } = context;
        let oldest_fresh = chain.headers().window().find(|it| self.freshness.admits(it, unix_ms));
        let Some(oldest_fresh) = oldest_fresh.filter(|_| self.base().is_some()) else {
            return false;
        };
        let leads_there = |peer: &Peer| {
            peer.reputation() == Reputation::Useful
                && peer.holdings().newest_root() >= Some(oldest_fresh.number)
        };
        let is_gaining = if self.snap.pivot().is_some() {
            self.follower.is_served(now) && self.snap.passes_lost() == 0
        } else {
            self.is_complete() && self.follower.patience().are_blocks_gaining()
        };
        is_gaining && peers.all().any(leads_there)
    }

    /// The last header that the store was complete at.
    pub(crate) fn base(&self) -> Option<&TrustedHeader> {
        self.held.position.base()
    }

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
        self.outbox.take(&self.backlog, verifying, now)
    }

    pub(crate) fn submissions(&mut self) -> &mut Submissions {
        &mut self.submissions
    }

    /// Begins a checkpoint if one is due.
    pub(crate) fn begin_checkpoint(
        &mut self,
        headers: &Headers,
        now: Duration,
        replies_wait: bool,
    ) -> Option<Checkpoint> {
        let oldest = headers.oldest_number().min(self.fetcher.wanted().next().unwrap_or(u64::MAX));
        self.waiting_blocks.review(&self.held, oldest, self.next_to_roll());
        let unsaved_since = self.waiting_blocks.unsaved_since();
        let blocks_are_due = unsaved_since.is_some_and(|since| self.backlog.is_due(since, now));
        if !self.backlog.begin_checkpoint(now, replies_wait, blocks_are_due) {
            return None;
        }
        Some(Checkpoint { blocks: blocks_are_due.then(|| self.waiting_blocks.take()) })
    }

    /// The first block that the node would fetch if it crashed now, and could not go on from a tip.
    fn next_to_roll(&self) -> u64 {
        let after_pivot =
            self.snap.pivot().map_or(u64::MAX, |pivot| pivot.number.saturating_add(1));
        self.held.position.progress().next_block.map_or(after_pivot, |next| next.number)
    }

    pub(crate) fn on_checkpointed(&mut self) {
        self.backlog.end_checkpoint();
    }

    /// Notes that the headers or the peers' holdings have changed.
    pub(crate) fn reconsider_pivot(&mut self) {
        self.pivot.reconsider();
    }

    /// Notes that one of our `peers` has refused `task`, perhaps because it has lost the pivot.
    pub(crate) fn on_refused(&mut self, task: &Task, peers: usize) {
        self.snap.on_refused(task, peers);
        self.reconsider_pivot();
    }

    /// Notes that a reply to `task` from `subnet` did not verify. Returns whether the fault is more
    /// likely ours, in which case that part of the sync starts again from the root.
    pub(crate) fn on_forgery(
        &mut self,
        task: &Task,
        subnet: Subnet,
        connected: &BTreeSet<Subnet>,
    ) -> bool {
        self.snap.on_forgery(task, subnet, connected)
    }

    /// See [`SnapSync::start_afresh`].
    pub(crate) fn start_afresh(&mut self) {
        self.snap.start_afresh();
    }

    /// Writes what is still needed of verified ranges or code. Returns whether any was.
    pub(crate) fn accept(
        &mut self,
        assignment: &Assignment,
        proven: Proven,
        now: Duration,
    ) -> bool {
        self.follower.on_served(self.held.position.has_lost_records(), now);
        // The write that is under way may make the store complete, and nothing may follow that.
        if matches!(self.mode, Mode::Committing { .. } | Mode::TakingBack) {
            return false;
        }
        // Leaves from before the tip would undo blocks that are never replayed again.
        let is_before_tip =
            self.follower.tip().is_some_and(|tip| assignment.pivot.number < tip.number);
        // Only a peer that ignores the request's size sends more leaves than a crash may cost.
        let is_too_large = proven.bytes() > self.backlog.limit_bytes();
        if (is_before_tip || is_too_large) && !matches!(assignment.task, Task::ByteCodes(_)) {
            return false;
        }
        let write = self.outbox.write_for(assignment.pivot, &self.backlog);
        let Some(proven) = self.snap.accept(assignment, proven, write) else { return false };
        self.before_write();
        self.outbox.push_proven(proven, assignment.pivot, &mut self.backlog, now);
        true
    }

    /// Takes in what `from` has answered for nodes of heal pass `pass`, and returns the liars found.
    pub(crate) fn accept_healed(
        &mut self,
        pass: u64,
        reply: HealReply,
        from: PeerId,
        now: Duration,
    ) -> BTreeSet<PeerId> {
        if !reply.proven.is_empty() {
            self.follower.on_served(self.held.position.has_lost_records(), now);
        }
        if self.snap.unwritten_bytes() == 0 {
            self.healed_since = Some(now);
        }
        self.snap.accept_healed(pass, reply, from)
    }

    /// Takes in the `nodes` that came for the guesses at `places`, each with its hash.
    pub(crate) fn accept_guessed(
        &mut self,
        pass: u64,
        places: &[Place],
        nodes: Vec<(B256, Bytes)>,
        from: PeerId,
        now: Duration,
    ) {
        if self.snap.unwritten_bytes() == 0 {
            self.healed_since = Some(now);
        }
        self.snap.accept_guessed(pass, places, nodes, from);
    }

    /// What has come of the answers to guesses since the last call.
    pub(crate) fn take_guess_results(&mut self) -> GuessResults {
        self.snap.take_guess_results()
    }

    /// The next job that reads the store for the heal pass, if there is one.
    pub(crate) fn next_to_sketch(&mut self) -> Option<ReadSketches> {
        self.snap.next_to_sketch()
    }

    pub(crate) fn on_sketched(&mut self, sketches: Sketches) {
        self.snap.on_sketched(sketches);
    }

    /// The numbers of the blocks that are to be fetched, unless they have come.
    pub(crate) fn wanted_blocks(&self) -> Range<u64> {
        self.fetcher.wanted()
    }

    /// Notes that new chunks of block `number` have arrived.
    pub(crate) fn on_chunks(&mut self, number: u64, now: Duration) {
        self.fetcher.on_chunks(now);
        self.follower.on_delivery(number);
    }

    /// Notes that an access list of this size has arrived, before the chain takes it in.
    pub(crate) fn on_list(&mut self, header: &TrustedHeader, bytes: usize, now: Duration) {
        self.fetcher.measure(bytes);
        self.waiting_blocks.on_block(header.number, now);
    }

    /// Notes that a block has arrived, before the chain takes it in.
    pub(crate) fn on_block(&mut self, header: &TrustedHeader, now: Duration) {
        self.fetcher.measure(header.block_bytes as usize);
        self.waiting_blocks.on_block(header.number, now);
    }

    /// Takes in the result of the oldest write.
    pub(crate) fn on_written(&mut self, WriteResult { outcome, held }: WriteResult, now: Duration) {
        self.held = held;
        if self.held.newest.is_none() {
            self.follower.on_rootless(now);
        }
        match outcome {
            Outcome::Stored(stored) => self.on_stored(stored),
            Outcome::Undone(stored) => {
                self.on_stored(stored);
                self.mode = Mode::Partial;
            }
            Outcome::Saved => {
                self.backlog.end_write(false);
                self.submissions.on_written(Ok(()));
                if self.is_applying_blocks() {
                    self.on_complete(now);
                }
            }
            Outcome::Declared => {
                self.backlog.end_write(true);
                self.on_advanced(now);
            }
            Outcome::Applied(applied) => self.on_applied(applied, now),
        }
        self.pace.on_written(|write| self.backlog.is_written(write), now);
    }

    fn on_applied(&mut self, applied: Applied, now: Duration) {
        let tip = self.held.tip.clone().expect("blocks go only to a store that has a base");
        let unchecked = Err(Rejection::Unchecked(tip.number.saturating_add(1)));
        match applied {
            Applied::Checked => {
                self.backlog.end_write(true);
                self.submissions.on_written(Ok(()));
                self.on_advanced(now);
            }
            Applied::Unchecked(stored) => {
                self.on_stored(stored);
                self.submissions.on_written(unchecked);
                self.on_advanced(now);
            }
            Applied::Waiting(stored) => {
                self.on_stored(stored);
                self.submissions.on_written(unchecked);
                self.follower
                    .on_blocks_fell_short(tip, self.held.position.progress().highest_target);
                self.mode = Mode::Partial;
            }
            Applied::WrongRoot => {
                self.backlog.end_write(true);
                if !self.submissions.on_written(Err(Rejection::WrongRoot)) {
                    tracing::warn!(
                        "a signed block does not give its header's root; healing instead"
                    );
                    self.follower.on_bad_block(&tip);
                }
                self.on_complete(now);
            }
            Applied::NoRoom => {
                self.backlog.end_write(true);
                self.submissions.on_written(Err(Rejection::NoRoom));
                self.on_complete(now);
            }
            Applied::MustReopen => {
                self.backlog.end_write(true);
                self.submissions.try_again(now);
                self.mode = Mode::TakingBack;
            }
        }
    }

    fn on_advanced(&mut self, now: Duration) {
        if !self.is_applying_blocks() {
            self.follower.on_heal_ended(self.base().map_or(0, |base| base.number), now);
        }
        self.follower.on_advanced();
        self.on_complete(now);
    }

    fn on_stored(&mut self, stored: larkspur_store::Written) {
        let (write, pivot) = self.backlog.end_write(stored.durable);
        self.snap.on_written(stored, write, pivot);
    }

    fn on_complete(&mut self, now: Duration) {
        let header = self.base().expect("a complete store has a base").clone();
        assert!(!self.backlog.is_writing(), "a commit is the last write handed out");
        self.snap.cancel();
        self.snap.on_complete(header.root, self.held.stored_bytes);
        if !matches!(self.mode, Mode::Committing { was_complete: true }) {
            self.declared_at = Some(now);
        }
        self.mode = Mode::Complete(header);
    }

    /// Takes the store one step further, if it can go without a peer's reply.
    pub(crate) fn advance(&mut self, context: Context<'_>) {
        let Context { chain, now, .. } = context;
        let head = match &self.mode {
            // New blocks are fetched and passed on while the writer is busy.
            Mode::Committing { was_complete: true } => {
                return self.fetcher.want_after(self.follower.tip().map(|tip| tip.number), chain);
            }
            Mode::Committing { .. } | Mode::TakingBack => return,
            Mode::Complete(head) => Some(head.clone()),
            Mode::Partial => None,
        };
        self.follower.review_tip(head.as_ref(), context);
        let (tip, complete) = (self.follower.tip().map(|tip| tip.number), head.is_some());
        // A store that has left its tip may have to heal back to it, if a root source returns there.
        let lowest = tip.map_or(0, |tip| tip.saturating_add(complete.into())).max(chain.floor());
        let reached = self.reached(lowest, chain);
        if complete {
            let next = tip.map_or(u64::MAX, |tip| tip.saturating_add(1));
            self.fetcher.want(next..if may_come(next, context) { u64::MAX } else { next }, chain);
        } else if let Some(header) = reached {
            return self.declare(header, context);
        }
        let blocks = self.next_blocks(context);
        if let Some((change, last)) = &blocks {
            self.follower.on_blocks(last.number, change.block_bytes(), context);
        }
        match blocks {
            Some((change, last)) if complete => {
                if self.freshness.admits(&last, context.unix_ms) {
                    self.snap.on_following();
                }
                self.commit(change, now);
            }
            Some((change @ Change::Confirmed(..), _)) => {
                self.write(NewWrite { change, bytes: 0, pivot: None }, now)
            }
            Some((change, _)) => self.apply_over_heal(change, now),
            None if self.must_undo_heal(context) => {
                self.follower.on_undoing();
                self.apply_over_heal(Change::UndoHeal, now);
            }
            None if complete && !self.must_heal(context) => match reached {
                Some(header) if self.follower.has_waited(now) => self.declare(header, context),
                _ => self.snap.cancel(),
            },
            None => match reached {
                Some(header) => self.declare(header, context),
                None => self.sync(lowest.max(self.past_rival(chain)), complete, context),
            },
        }
    }

    /// Whether a complete store that has no block to apply should heal now.
    fn must_heal(&mut self, context: Context<'_>) -> bool {
        let is_read = self.readiness.is_ready()
            && self.base().is_some_and(|base| self.freshness.admits(base, context.unix_ms));
        self.follower.must_heal(context) && !(is_read && self.follower.puts_off_healing())
    }

    /// Whether a heal that has stalled keeps out a block that would give a fresh root.
    fn must_undo_heal(&self, Context { chain, now, unix_ms, .. }: Context<'_>) -> bool {
        let Some(held) = self.held.newest.as_ref().filter(|_| !self.is_complete()) else {
            return false;
        };
        let keeps_fresh = |(next, _): &(TrustedHeader, Bytes)| {
            next.parent == held.hash() && self.freshness.admits(next, unix_ms)
        };
        self.follower.is_heal_stalled(now)
            && self.follower.may_build_on(held)
            && held.number >= chain.floor()
            && chain.blocks().run(held.number.saturating_add(1), 1, 0).iter().any(keeps_fresh)
    }

    /// The number after the base's, if the store can still go on from there and the header that is known for that
    /// number has another root. Otherwise zero. An unfinished heal is no reason to change to that rival.
    fn past_rival(&self, chain: &Chain) -> u64 {
        let is_base =
            |tip: &&TrustedHeader| self.held.position.has_base() && self.base() == Some(tip);
        let Some(base) = self.follower.tip().filter(is_base) else { return 0 };
        let has_rival = chain.headers().get(base.number).is_some_and(|it| it.root != base.root);
        if has_rival { base.number.saturating_add(1) } else { 0 }
    }

    /// The newest header from `lowest` on at whose root the store is complete, if there is one. That
    /// may be the base, even if it is older than the window.
    fn reached(&self, lowest: u64, chain: &Chain) -> Option<TrustedHeader> {
        let root = self.snap.settled_root(&self.backlog)?;
        // Blocks can leave a root as it was. Under an earlier header they would be fetched again.
        let has_tip = self.follower.tip().is_some();
        let lowest = if has_tip { lowest } else { lowest.max(self.roller.applied_to()) };
        let base = self.base().filter(|base| chain.may_read(base));
        // The block of a later tip has not been checked, and may only claim the root that a heal has brought.
        let tip = base.filter(|base| self.follower.tip() == Some(base));
        let known = chain.headers().with_root(root);
        let known = known
            .map(|it| base.filter(|base| chain.headers().is_mere_twin(it, base)).unwrap_or(it));
        let mut headers = known.into_iter().chain(tip).chain(self.expired_pivot(chain));
        let header = headers.find(|header| {
            header.root == root && header.number >= lowest && !chain.is_abandoned(header)
        })?;
        // A heal's first writes may change nothing. To declare the base again would only end that heal.
        let is_leaving = self.follower.tip() == Some(header)
            && self.snap.pivot().is_some_and(|pivot| pivot != Pivot::of(header));
        if is_leaving { None } else { Some(header.clone()) }
    }

    /// The write of the next blocks, from a validator or from peers, and the header of the last.
    fn next_blocks(&mut self, context: Context<'_>) -> Option<(Change, TrustedHeader)> {
        let Context { chain, peers, now, .. } = context;
        // A restarted node has no unbroken window to keep up, and nobody has been offered its roots.
        let is_unwanted = |header: &TrustedHeader| {
            !self.readiness.is_ready() && !self.freshness.admits(header, context.unix_ms)
        };
        let newest = chain.headers().newest().map_or(0, |newest| newest.number);
        // Roots are given up only if the next one would not stay fresh through its own write and one more.
        let later = self.pace.each() * 2 + self.root_interval / 2;
        let later_ms = context.unix_ms + later.as_millis() as u64;
        let next =
            self.follower.tip().and_then(|tip| chain.headers().get(tip.number.checked_add(1)?));
        let mut first_held = chain.headers().oldest_number();
        if !next.is_some_and(|next| self.freshness.admits(next, later_ms)) {
            let single_blocks = self.pace.single_blocks(self.root_interval);
            first_held = first_held.max(newest.saturating_sub(single_blocks));
        }
        let may_skip = |header: &TrustedHeader| header.number < first_held || is_unwanted(header);
        let (tip, fetched) =
            (self.follower.tip(), self.follower.next_blocks(chain.blocks(), may_skip));
        let is_coming = || {
            let next = tip.map_or(0, |tip| tip.number.saturating_add(1));
            fetched.is_some() || peers.all().any(|peer| peer.holdings().has_block(next))
        };
        let target = Target::of(&self.held, tip, chain);
        let is_served = self.follower.is_served(now);
        if let Some(submitted) = self.submissions.next(target, chain, is_coming, is_served, now) {
            return Some(submitted);
        }
        let may_end = |pivot: Pivot| self.follower.may_end_heal(pivot.number, chain.blocks(), now);
        let blocks = fetched.filter(|_| self.snap.pivot().is_none_or(may_end))?;
        let (last, _) = blocks.last()?.clone();
        let gives_up_roots = self.readiness.is_ready() && self.follower.has_caught_up();
        Some((Change::Blocks { blocks, gives_up_roots }, last))
    }

    /// Ends the heal pass, and applies blocks over what it has written, or undoes that.
    fn apply_over_heal(&mut self, change: Change, now: Duration) {
        if let Some(write) = self.snap.set_pivot(None, &self.backlog) {
            self.write(write, now);
        }
        self.roller.reset();
        self.write(NewWrite { change, bytes: 0, pivot: None }, now);
        self.mode = Mode::Committing { was_complete: false };
    }

    /// Goes on by ranges and healing, toward a pivot whose number is at least `lowest`.
    fn sync(&mut self, lowest: u64, complete: bool, context: Context<'_>) {
        let Context { chain, peers, now, .. } = context;
        let lead_bytes = peers.total_rate() * LEAD_SECONDS;
        // While the chain stands still, an earlier root may be all that any peer will ever have.
        let fresh_head = chain.headers().fresh_head(context.unix_ms).map_or(0, |head| head.number);
        // A chain that has gone back leaves no floor. One at its head would move with every root.
        let left_tip = Some(self.follower.left_tip()).filter(|tip| *tip <= fresh_head).unwrap_or(0);
        let is_starting = complete && self.snap.pivot().is_none();
        let ahead = if is_starting { self.follower.patience().least_pivot(context) } else { 0 };
        let inputs = PivotInputs {
            pivot: self.snap.pivot(),
            lowest: lowest.max(ahead),
            rolled_to: self.roller.applied_to().max(left_tip),
            healed_from: self.follower.tip().filter(|_| self.declared_at.is_some()),
            passes_lost: self.snap.passes_lost(),
            may_advance: !complete && self.may_advance_pivot(lead_bytes, context),
            seconds_left: self.snap.free_bytes() / peers.total_rate().max(1.0),
            shared: self.shared_download(),
            headers: chain.headers(),
            peers,
            now,
            unix_ms: context.unix_ms,
        };
        let pivot = self.pivot.select(inputs);
        if let Some(write) = self.snap.set_pivot(pivot, &self.backlog) {
            self.write(write, now);
        }
        let rolling = if complete { None } else { self.roll_forward(lead_bytes, context) };
        if rolling.is_none() {
            self.roll_late_ranges(context);
        }
        let heal_lead = rolling.is_none().then_some(lead_bytes);
        while let Some(write) = self.snap.advance_heal(heal_lead, &self.backlog) {
            self.write(write, now);
        }
        if !complete {
            self.follower.on_syncing();
            let tip = self.follower.tip().map(|tip| tip.number);
            // Blocks from before the window are too many to overtake a heal that is being served.
            let is_worth_it =
                |next| next >= chain.headers().oldest_number() || !self.follower.is_served(now);
            let replayable = tip.filter(|tip| {
                let next = tip.saturating_add(1);
                may_come(next, context) && is_worth_it(next)
            });
            match (replayable, rolling.or_else(|| self.blocks_to_share(context))) {
                (None, Some(numbers)) => self.fetcher.want(numbers, chain),
                // Saved blocks that are older than the window must be kept until there is a pivot to roll to.
                (None, None) if self.snap.pivot().is_none() => {
                    let next = self.next_to_roll();
                    self.fetcher.want(next..next, chain);
                }
                (None, None) => self.fetcher.want_after(self.healing_pivot(), chain),
                (tip, _) => self.fetcher.want_after(tip, chain),
            }
        }
    }

    /// The number of the pivot, if a store that rolls forward has only healing left. The blocks after it
    /// are needed next, and a heal seldom fills the link.
    fn healing_pivot(&self) -> Option<u64> {
        let pivot = self.snap.heal().pivot().filter(|_| self.roller.is_on())?;
        Some(pivot.number)
    }

    /// Whether the download has been rolled forward to its pivot, and could be to a newer one.
    fn may_advance_pivot(&self, lead_bytes: f64, context: Context<'_>) -> bool {
        let Some(pivot) = self.snap.pivot().filter(|_| self.roller.is_on()) else { return false };
        let next = pivot.number.saturating_add(1);
        // A roll that outlasted the download would keep the join waiting.
        let roll_bytes = context.peers.total_rate() * self.roller.last_time().as_secs_f64();
        let is_old = context.chain.headers().is_old(pivot.number);
        self.roller.has_reached(pivot.number)
            && self.backlog.is_written(self.last_roll_write)
            && self.snap.can_change_pivot(lead_bytes + roll_bytes, is_old)
            && (first_block_offered(next, context) == Some(next)
                || (self.snap.is_sharing() && context.chain.blocks().contains(next)))
    }

    /// Rolls the store toward the pivot. Until that is done, returns the blocks to fetch for it.
    fn roll_forward(&mut self, lead_bytes: f64, context: Context<'_>) -> Option<Range<u64>> {
        let Context { chain, requests, now, .. } = context;
        let pivot = self.snap.pivot()?.number;
        // Blocks that arrive meanwhile are applied together, and no more are fetched than can be.
        if !self.backlog.is_written(self.last_roll_write) {
            return Some(self.fetcher.wanted());
        }
        let is_old_range = |assignment: &Assignment| {
            matches!(assignment.task, Task::AccountRange(_) | Task::StorageRanges { .. })
                && assignment.pivot.number < pivot
        };
        let newest = chain.headers().newest().map_or(pivot, |newest| newest.number);
        let (oldest, rolled_to) = (chain.headers().oldest_number(), self.roller.applied_to());
        let roll = self.roller.advance(RollInputs {
            together: &|next| {
                self.pace.rolled_together(newest.saturating_sub(next), self.roll_time)
            },
            pivot,
            blocks: chain.blocks(),
            oldest_block: oldest.min(first_block_offered(rolled_to, context).unwrap_or(oldest)),
            is_old: &|number| chain.headers().is_old(number),
            first_offered: &|number| first_block_offered(number, context),
            old_ranges_are_coming: &|| {
                !self.snap.is_sharing()
                    && (requests.expects(&is_old_range)
                        || self.backlog.is_writing_from_before(pivot)
                        || self.snap.debts().has_requests_before(pivot))
            },
            blocks_are_coming: &|| {
                self.fetcher.chunks_are_coming(now)
                    || requests.expects(&|it| matches!(it.task, Task::Blocks(_)))
            },
            heal_waits: self.snap.is_download_ending(lead_bytes),
            has_base: self.held.position.base().is_some(),
            now,
        });
        match roll {
            Roll::Done => None,
            Roll::Fetch(numbers) => Some(numbers),
            Roll::Apply { blocks, next_block } => {
                self.last_roll_write = self.backlog.next_write();
                let next = NextBlock { number: next_block, epoch: chain.least_epoch(next_block) };
                let write = self.snap.roll_forward(blocks, next, &self.backlog);
                self.write(write, now);
                Some(next_block..pivot.saturating_add(1))
            }
        }
    }

    fn declare(&mut self, header: TrustedHeader, context: Context<'_>) {
        let age = Duration::from_millis(context.unix_ms.saturating_sub(header.timestamp_ms));
        self.snap.on_healed_at(age.div_duration_f64(self.freshness.0));
        self.pivot.on_healed(age <= self.freshness.0);
        self.commit(Change::Declare(header), context.now);
    }

    fn commit(&mut self, change: Change, now: Duration) {
        assert!(!self.backlog.is_writing(), "a commit must see every earlier write");
        self.snap.cancel();
        self.roller.reset();
        let was_complete = matches!(self.mode, Mode::Complete(_));
        self.write(NewWrite { change, bytes: 0, pivot: None }, now);
        self.mode = Mode::Committing { was_complete };
    }

    fn write(&mut self, NewWrite { change, bytes, pivot }: NewWrite, now: Duration) {
        self.before_write();
        let since = match change {
            Change::Healed(..) => self.healed_since.take().unwrap_or(now),
            _ => now,
        };
        if let Change::Blocks { blocks, .. } | Change::RollForward(blocks, _) = &change {
            self.pace.on_write(self.backlog.next_write(), blocks.len(), now);
        }
        self.backlog.begin_write(bytes, pivot, since);
        self.outbox.push(change);
    }

    fn before_write(&mut self) {
        assert!(!matches!(self.mode, Mode::Committing { .. }), "a write during a commit");
        if matches!(self.mode, Mode::Complete(_)) {
            self.mode = Mode::Partial;
        }
    }
}

/// Whether block `number` is within the window, or some peer has kept it.
fn may_come(number: u64, Context { chain, peers, .. }: Context<'_>) -> bool {
    number >= chain.headers().oldest_number()
        || peers.all().any(|peer| peer.holdings().has_block(number))
}

/// The oldest block from `number` on that is worth waiting for, if it could be checked.
fn first_block_offered(number: u64, context: Context<'_>) -> Option<u64> {
    let first = context.peers.first_common_block(number, context.now)?;
    context.chain.can_check_block(first).then_some(first)
}

impl TaskSource for Syncer {
    /// Blocks come first: they are small, and everything else gets staler without them.
    fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        self.fetcher.take(peer).or_else(|| self.snap.take(peer))
    }

    fn release(&mut self, task: &Task) {
        match task {
            Task::Blocks(_) | Task::Handovers(_) => self.fetcher.release(task),
            task => self.snap.release(task),
        }
    }

    fn pivot(&self) -> Option<Pivot> {
        self.snap.pivot()
    }

    fn free_bytes(&self) -> Option<f64> {
        self.snap.known_free_bytes()
    }

    fn is_sharing(&self) -> bool {
        self.snap.is_sharing()
    }

    fn is_hurried(&self) -> bool {
        self.snap.is_hurried()
    }
}
