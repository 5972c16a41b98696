//! Deciding what the store does next: apply blocks, declare a root, undo a heal, or sync.

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;

use super::replay::Replay;
use super::{Context, Mode, Syncer, may_come};
use crate::chain::Chain;
use crate::jobs::Change;
use crate::phase::submissions::Target;
use crate::snap::NewWrite;
use crate::task::Pivot;

impl Syncer {
    /// Takes the store one step further, if it can go without a peer's reply.
    pub(crate) fn advance(&mut self, context: Context<'_>) {
        let Context { chain, now, .. } = context;
        self.fetcher.set_reserve(self.held.replay_bytes, self.waiting_blocks.saved_before());
        self.gathering.stop(now);
        let head = match &self.mode {
            // New blocks are fetched and passed on while the writer is busy.
            Mode::Committing { was_complete: true } => {
                return self.fetcher.want_after(self.follower.tip().map(|tip| tip.number), chain);
            }
            Mode::Committing { .. } | Mode::RollingBack => return,
            Mode::Complete(head) => Some(head.clone()),
            Mode::Partial => None,
        };
        if let Some(ancestor) = self.ancestor_to_rewind_to(context) {
            return self.rewind(ancestor, context);
        }
        self.follower.review_tip(head.as_ref(), context);
        if self.blocks_outrun_repair(context) {
            self.follower.leave_tip();
        }
        let tip = self.follower.tip().map(|tip| tip.number);
        let complete = head.is_some();
        // A store that has left its tip may have to heal back to it, if a root source returns there.
        let lowest = tip.map_or(0, |tip| tip.saturating_add(complete.into())).max(chain.floor());
        let reached = self.reached(lowest, chain);
        if complete {
            let next = tip.map_or(u64::MAX, |tip| tip.saturating_add(1));
            self.fetcher.want(next..if may_come(next, context) { u64::MAX } else { next }, chain);
        } else if let Some(header) = reached {
            return self.declare(header, context);
        }
        let mut blocks = self.next_blocks(context);
        if let Some((Change::Blocks { blocks: next, is_after_absence }, _)) = &blocks {
            match self.replay(next, context) {
                Some(Replay::Reserve(bytes)) => return self.commit(Change::Reserve(bytes), now),
                Some(Replay::Gather) => return self.snap.cancel(),
                Some(Replay::Apply(all, check)) => {
                    let (last, _) = all[all.len() - 1].clone();
                    let is_after_absence = *is_after_absence;
                    self.has_replayed = true;
                    blocks = Some((Change::Replay { blocks: all, check, is_after_absence }, last));
                }
                None => {}
            }
        }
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
            None if !complete && self.must_end_heal(context) => {
                self.follower.on_undoing();
                self.apply_over_heal(Change::UndoHeal, now);
            }
            None if complete && !self.must_heal(context) => match reached {
                Some(header) if self.follower.has_waited(now) => self.declare(header, context),
                _ => self.snap.cancel(),
            },
            None => match reached {
                Some(header) => self.declare(header, context),
                None => self.sync(lowest, complete, context),
            },
        }
    }

    /// Whether blocks have not brought back what damage has cost, and have taken the tip past a peer with a fresh root.
    /// No pivot lies before the tip, so that peer would never be asked while further blocks come.
    fn blocks_outrun_repair(&self, Context { chain, peers, unix_ms, .. }: Context<'_>) -> bool {
        let Some((tip, base)) = self.follower.tip().zip(self.base()) else { return false };
        let is_passed = |number: u64| {
            let header = chain.headers().get(number);
            number < tip.number && header.is_some_and(|it| self.freshness.admits(it, unix_ms))
        };
        self.held.position.has_lost_records()
            && tip.number > base.number
            && peers.all().filter_map(|peer| peer.holdings().newest_root()).any(is_passed)
    }

    /// Whether a complete store that has no block to apply should heal now.
    fn must_heal(&mut self, context: Context<'_>) -> bool {
        let is_read = self.readiness.is_ready()
            && self.base().is_some_and(|base| self.freshness.admits(base, context.unix_ms));
        self.follower.must_heal(context) && !(is_read && self.follower.puts_off_healing())
    }

    /// Whether a heal keeps out a block that would give a fresh root, and has stalled or is about to stop reads.
    fn must_end_heal(&self, Context { chain, now, unix_ms, .. }: Context<'_>) -> bool {
        let Some(held) = self.held.newest.as_ref() else {
            return false;
        };
        let keeps_fresh = |(next, _): &(TrustedHeader, Bytes)| {
            next.parent == held.hash() && self.freshness.admits(next, unix_ms)
        };
        // Blocks that come only once the root is stale would undo every heal, and leave the node stale between them.
        let next_root_ms = unix_ms.saturating_add(self.root_interval.as_millis() as u64);
        let is_going_stale = self.readiness.is_ready()
            && self.freshness.admits(held, unix_ms)
            && !self.freshness.admits(held, next_root_ms);
        let is_stalled = !self.is_complete() && self.follower.is_heal_stalled(now);
        (is_stalled || (is_going_stale && self.follower.is_served(now)))
            && self.follower.may_build_on(held)
            && held.number >= chain.floor()
            && chain.blocks().run(held.number.saturating_add(1), 1, 0).iter().any(keeps_fresh)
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
        let known = chain.headers().window().rev().filter(|header| header.root == root);
        let own = chain.own_headers().filter(|it| self.snap.pivot() == Some(Pivot::of(it)));
        let mut headers = known.chain(tip).chain(self.expired_pivot(chain)).cloned().chain(own);
        let header = headers.find(|header| {
            header.root == root
                && header.number >= lowest
                && !chain.is_abandoned(header)
                && chain.may_declare(header)
        })?;
        // A heal's first writes may change nothing. To declare the base again would only end that heal.
        let is_leaving = self.follower.tip() == Some(&header)
            && self.snap.pivot().is_some_and(|pivot| pivot != Pivot::of(&header));
        (!is_leaving).then_some(header)
    }

    /// Whether the store need not hold the root of a header.
    pub(super) fn may_skip(&self, context: Context<'_>) -> impl Fn(&TrustedHeader) -> bool + use<> {
        let Context { chain, unix_ms, .. } = context;
        let is_ready = self.readiness.is_ready();
        let freshness = self.freshness;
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
        // A restarted node has no unbroken window to keep up, and nobody has been offered its roots.
        move |header| {
            header.number < first_held || (!is_ready && !freshness.admits(header, unix_ms))
        }
    }

    /// The write of the next blocks, from a validator or from peers, and the header of the last.
    fn next_blocks(&mut self, context: Context<'_>) -> Option<(Change, TrustedHeader)> {
        let Context { chain, peers, now, .. } = context;
        let tip = self.follower.tip();
        let fetched = self.follower.next_blocks(chain, self.merged_bytes, self.may_skip(context));
        let is_coming = || {
            let next = tip.map_or(0, |tip| tip.number.saturating_add(1));
            fetched.is_some() || peers.all().any(|peer| peer.holdings().has_block(next))
        };
        let is_served = self.follower.is_served(now);
        // The node has asked for the block after the store's tip. With no heal to disturb, it takes that.
        let asked_after =
            self.held.tip.as_ref().filter(|_| !is_served && !self.held.position.has_base());
        let target = Target::of(&self.held, tip.or(asked_after), chain);
        if let Some(submitted) = self.submissions.next(target, chain, is_coming, is_served, now) {
            return Some(submitted);
        }
        let may_end = |pivot: Pivot| {
            self.follower.may_end_heal(pivot.number, chain.blocks(), now)
                || (self.is_complete() && self.must_end_heal(context))
        };
        let mut blocks = fetched.filter(|_| self.snap.pivot().is_none_or(may_end))?;
        // Only a block that is applied by itself can be confirmed again.
        if self.is_complete() && blocks.first()?.0.number <= chain.confirmed_number() {
            blocks.truncate(1);
        }
        // A join ends with blocks that have been read ahead. One more in their write would have all pages read again.
        let read = self.reading.count_from(blocks.first()?.0.number);
        if self.is_complete() && read > 0 {
            blocks.truncate(read as usize);
        }
        let (last, _) = blocks.last()?.clone();
        let is_after_absence = !self.readiness.is_ready() || !self.follower.has_caught_up();
        Some((Change::Blocks { blocks, is_after_absence }, last))
    }
}
