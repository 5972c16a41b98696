//! Going toward a pivot by ranges and healing: when it moves, and which blocks roll the store after it.

use std::ops::Range;
use std::time::Duration;

use larkspur_store::NextBlock;

use super::{Context, Syncer, first_block_offered, may_come};
use crate::chain::Headers;
use crate::jobs::{BlockRead, ReadAhead};
use crate::peers::Peers;
use crate::phase::pivot::PivotInputs;
use crate::phase::unserved::{Candidates, Unserved};
use crate::snap::{Roll, RollInputs};
use crate::task::{Assignment, Pivot, Task};

/// Healing starts this long before the download ends.
const LEAD_SECONDS: f64 = 1.0;

/// The blocks up to the head are fetched from this long before. That is time for a late request to be made again.
const BLOCKS_LEAD_SECONDS: f64 = 2.0;

impl Syncer {
    /// Goes on by ranges and healing, toward a pivot whose number is at least `lowest`.
    pub(super) fn sync(&mut self, lowest: u64, complete: bool, context: Context<'_>) {
        let Context { chain, peers, now, .. } = context;
        let lead_bytes = peers.total_rate() * LEAD_SECONDS;
        // While the chain stands still, an earlier root may be all that any peer will ever have.
        let fresh_head = chain.headers().fresh_head(context.unix_ms).map_or(0, |head| head.number);
        // A chain that has gone back leaves no floor. One at its head would move with every root.
        let left_tip = Some(self.follower.left_tip()).filter(|tip| *tip <= fresh_head).unwrap_or(0);
        // A later epoch with a lower number shows that a restart of the network has given up the applied blocks.
        let next = self.held.position.progress().next_block.zip(chain.headers().newest());
        let is_given_up =
            next.is_some_and(|(next, head)| head.epoch > next.epoch && head.number < next.number);
        let rolled_to = if is_given_up { 0 } else { self.roller.applied_to() };
        let is_starting = complete && self.snap.pivot().is_none();
        let ahead = if is_starting { self.follower.patience().least_pivot(context) } else { 0 };
        let past_debts = self.pivot_past_debts(chain);
        let targets = chain.heal_targets();
        let inputs = PivotInputs {
            pivot: if self.snap.is_by_hash() { self.voted } else { self.snap.pivot() },
            lowest: lowest.max(ahead),
            rolled_to: rolled_to.max(left_tip),
            healed_from: self.follower.tip().filter(|_| self.has_healed),
            passes_lost: self.snap.passes_lost(),
            may_advance: !complete && self.may_advance_pivot(lead_bytes, context),
            seconds_left: self.snap.free_bytes() / peers.total_rate().max(1.0),
            most_behind: self.most_blocks_behind(),
            shared: self.shared_download(now),
            may_join_other_heals: self.may_join_other_heals(chain),
            headers: &targets,
            peers,
            now,
            unix_ms: context.unix_ms,
        };
        self.voted = past_debts.or_else(|| self.pivot.select(inputs));
        let floor = self.pivot.least_number(inputs);
        let unserved = self.unserved_pivot(floor, &targets, context);
        if unserved.is_some() != self.snap.is_by_hash() {
            self.set_pivot(None, now);
        }
        if self.snap.pivot().is_none() {
            self.snap.set_by_hash(unserved.is_some());
        }
        if unserved.is_some() && unserved != self.snap.pivot() {
            self.roll_damaged_store(context);
        }
        self.set_pivot(unserved.or(self.voted), now);
        self.snap.close_unnamed_ranges(self.base().is_none());
        let rolling = if complete { None } else { self.roll_forward(lead_bytes, context) };
        let mut skipped = None;
        let mut is_rolling = rolling.is_some();
        if !is_rolling {
            skipped = self.make_up_skipped_blocks(context);
            is_rolling = self.roll_late_ranges(context);
        }
        // An early heal would keep the pivot, and leave the join to end with the slow blocks of those seconds.
        let has_rolled = self.snap.pivot().is_some_and(|it| it.number == self.roller.applied_to());
        if has_rolled && self.most_blocks_behind() == 1 {
            self.snap.skip_early_heal();
        }
        let heal_lead = (!is_rolling).then_some(lead_bytes);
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
            let wanted = self.last_blocks(rolling.as_ref(), peers).or(rolling).or(skipped);
            match (replayable, wanted.or_else(|| self.blocks_to_share(context))) {
                (None, Some(numbers)) => self.fetcher.want(numbers, chain),
                // Saved blocks that are older than the window must be kept until there is a pivot to roll to.
                (None, None) if self.snap.pivot().is_none() => {
                    let next = self.next_to_roll();
                    self.fetcher.want(next..next, chain);
                }
                (tip, _) => self.fetcher.want_after(tip, chain),
            }
        }
    }

    /// Whether blocks are read ahead, and are applied to the download only after that.
    pub(super) fn reads_ahead(&self) -> bool {
        self.held.is_cold_download && self.roller.is_on()
    }

    /// The next job that reads the pages of a block, if one is due.
    pub(crate) fn next_to_read_ahead(&mut self, context: Context<'_>) -> Option<ReadAhead> {
        let first = self.roller.next_block().filter(|_| self.reads_ahead())?;
        // The page cache would not keep the pages of a block until a crowd's pivot gets there.
        let is_ending = self.snap.is_download_ending(context.peers.total_rate() * LEAD_SECONDS);
        let last = self
            .snap
            .pivot()
            .filter(|_| self.snap.is_sharing() && !is_ending)
            .map_or(u64::MAX, |it| it.number);
        self.reading.take(first..=last, context.chain.blocks(), context.now)
    }

    pub(crate) fn on_read_ahead(&mut self, read: BlockRead, now: Duration) {
        self.reading.on_read(read, now);
    }

    /// How many blocks the disk can make up for quickly. The join ends by applying those that the pivot is behind.
    fn most_blocks_behind(&self) -> u64 {
        if self.reads_ahead() { self.reading.blocks_in(self.roll_time) } else { u64::MAX }
    }

    pub(super) fn set_pivot(&mut self, pivot: Option<Pivot>, now: Duration) {
        if let Some(write) = self.snap.set_pivot(pivot, &self.backlog) {
            self.write(write, now);
        }
    }

    /// Has the blocks after a lost root applied to what is left of it, if they can be had. A page that a peer has
    /// lost at a later root may be nowhere else.
    fn roll_damaged_store(&mut self, Context { chain, peers, .. }: Context<'_>) {
        let Some(lost) = self.held.lost_root(chain.floor()) else { return };
        let rolled = self.held.position.progress().next_block;
        let next = rolled.map_or(lost.saturating_add(1), |next| next.number);
        if chain.blocks().contains(next) || peers.all().any(|it| it.holdings().has_block(next)) {
            self.roller.roll_from(next);
        }
    }

    /// The pivot to fetch by hash, from `floor` on, unless the votes have given one that is fresh or is served.
    fn unserved_pivot(
        &mut self,
        floor: Option<u64>,
        headers: &Headers,
        context: Context<'_>,
    ) -> Option<Pivot> {
        let Context { chain, peers, now, unix_ms, .. } = context;
        let is_enough = |pivot: Pivot| {
            headers.get(pivot.number).is_some_and(|it| self.freshness.admits(it, unix_ms))
                || peers.all().any(|it| it.is_credible(now) && it.holdings().has_root(pivot.number))
        };
        let Some(floor) = floor.filter(|_| !self.voted.is_some_and(is_enough)) else {
            self.unserved = Unserved::default();
            return None;
        };
        let has_lost_its_root = self.held.lost_root(chain.floor()).is_some();
        let owed = self.held.damaged_base().filter(|base| {
            self.snap.debts().len() > 0
                && base.number >= chain.floor()
                && headers.get(base.number).is_some_and(|it| it.hash() == base.hash())
        });
        let owed = owed.map(Pivot::of);
        let candidates =
            Candidates { voted: self.voted, floor, has_lost_its_root, owed, headers, chain, peers };
        self.unserved.select(candidates, self.follower.served_at(), now)
    }

    /// All blocks that a store which rolls forward still lacks, if it is about to be complete. It answers only once
    /// it has those after the pivot, and a peer that sits on one of them would add a second to the join.
    /// A store whose disk needs long for each block wants them throughout, to start reading before the pivot moves.
    fn last_blocks(&self, rolling: Option<&Range<u64>>, peers: &Peers) -> Option<Range<u64>> {
        let pivot = self.snap.pivot().filter(|_| self.roller.is_on() && !self.snap.is_sharing())?;
        let lead_bytes = peers.total_rate() * BLOCKS_LEAD_SECONDS;
        // The blocks that a roll waits for must not share their peers with later ones.
        let is_ending = (self.snap.heal().pivot().is_some() && rolling.is_none())
            || (self.base().is_none()
                && rolling.is_none_or(Range::is_empty)
                && self.snap.known_free_bytes().is_some_and(|bytes| bytes <= lead_bytes));
        let first = rolling.map_or(pivot.number.saturating_add(1), |numbers| numbers.start);
        (is_ending || self.most_blocks_behind() == 1).then_some(first..u64::MAX)
    }

    /// Whether the download has been rolled forward to its pivot, and could be to a newer one or should move without that.
    fn may_advance_pivot(&self, lead_bytes: f64, context: Context<'_>) -> bool {
        let Some(pivot) = self.snap.pivot() else { return false };
        let next = pivot.number.saturating_add(1);
        let lacks_blocks = !self.roller.is_on() || first_block_offered(next, context).is_none();
        if lacks_blocks && !self.snap.is_sharing() {
            return self.advances_without_blocks(pivot, lead_bytes, context);
        }
        // A roll that outlasted the download would keep the join waiting.
        // One that waits for the disk's reads would only leave those until later.
        let roll_time = if self.reads_ahead() { Duration::ZERO } else { self.roller.last_time() };
        let roll_bytes = context.peers.total_rate() * roll_time.as_secs_f64();
        let is_old = context.chain.headers().is_old(pivot.number);
        self.roller.is_on()
            && self.roller.has_reached(pivot.number)
            && self.backlog.is_written(self.last_roll_write)
            && self.snap.can_change_pivot(lead_bytes + roll_bytes, is_old)
            && (first_block_offered(next, context) == Some(next)
                || (self.snap.is_sharing() && context.chain.blocks().contains(next)))
    }

    /// Whether a cold download that is not rolled forward needs a heal anyway, and could leave its `pivot` now. Its pages
    /// then miss half as many changes as if it stayed, and each change costs a read of the disk.
    fn advances_without_blocks(&self, pivot: Pivot, lead_bytes: f64, context: Context<'_>) -> bool {
        let Context { chain, peers, unix_ms, .. } = context;
        let left_ms = 1000.0 * self.snap.free_bytes() / peers.total_rate().max(1.0);
        let end_ms = unix_ms.saturating_add(left_ms as u64);
        let header = chain.headers().get(pivot.number);
        let ends_without_heal = !self.snap.has_stale()
            && (header.is_some_and(|it| self.freshness.admits(it, end_ms))
                || first_block_offered(pivot.number.saturating_add(1), context).is_some());
        self.held.is_cold_download
            && !ends_without_heal
            && self.snap.can_change_pivot(lead_bytes, chain.headers().is_old(pivot.number))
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
        // Fellows get blocks late, and would outvote a server that has one. What a skipped block has changed
        // must be healed, by nodes that only servers have.
        let is_due_from_a_server = |number| {
            let mut servers =
                context.peers.all().filter(|it| !it.is_fellow() && it.is_credible(now));
            self.snap.is_sharing()
                && chain.can_check_block(number)
                && servers.any(|server| server.holdings().has_block(number))
        };
        let reads_ahead = self.reads_ahead();
        let roll = self.roller.advance(RollInputs {
            read_from: &|first| if reads_ahead { self.reading.count_from(first) } else { u64::MAX },
            together: &|next| {
                self.pace.rolled_together(newest.saturating_sub(next), self.roll_time)
            },
            pivot,
            blocks: chain.blocks(),
            oldest_block: oldest.min(first_block_offered(rolled_to, context).unwrap_or(oldest)),
            is_old: &|number| chain.headers().is_old(number),
            first_offered: &|number| match is_due_from_a_server(number) {
                true => Some(number),
                false => first_block_offered(number, context),
            },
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
}
