//! Following the chain by blocks. [`Patience`] says when to heal instead.
//!
//! Blocks are applied to the store's *tip*, which begins as the last header that it was complete at. A
//! heal does not take the tip away. If the blocks turn up after all, they wait in the store,
//! which is complete again once they reach the highest pivot that was healed to.

use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;

use super::Context;
use super::blackouts::Blackouts;
use super::patience::{Lag, Patience, SHORT_PATIENCE};
use crate::chain::{Blocks, Chain};
use crate::config::Config;
use crate::peers::Peer;

/// The state of following.
#[derive(Debug)]
pub(super) struct Follower {
    root_interval: Duration,
    tip: Option<TrustedHeader>,
    /// Since when the store has been complete at a root that is not the newest.
    behind_since: Option<Duration>,
    patience: Patience,
    /// The number of the root whose next block did not give its header's root.
    bad_block_after: Option<u64>,
    /// Whether the newest root has been reached since the last heal. From then on each block is
    /// applied by itself, so that every root is held, unless the store falls far behind.
    caught_up: bool,
    /// When a peer last sent state that verified.
    served_at: Option<Duration>,
    /// The number of the tip that was [left](Self::leave_tip), or zero once the store is complete.
    left_tip: u64,
    blackouts: Blackouts,
}

impl Follower {
    pub(super) fn new(config: &Config, tip: Option<TrustedHeader>) -> Self {
        let root_interval = config.network.root_interval;
        Self {
            root_interval,
            tip,
            behind_since: None,
            patience: Patience::new(root_interval),
            bad_block_after: None,
            caught_up: false,
            served_at: None,
            left_tip: 0,
            blackouts: Blackouts::new(root_interval),
        }
    }

    /// The header after which blocks can be applied.
    pub(super) fn tip(&self) -> Option<&TrustedHeader> {
        self.tip.as_ref()
    }

    /// Takes the `head` that the store is complete at, if it is, as the tip. A tip that the chain
    /// has abandoned is given up.
    pub(super) fn review_tip(&mut self, head: Option<&TrustedHeader>, context: Context<'_>) {
        if head.is_some() {
            self.tip = head.cloned();
            self.left_tip = 0;
        }
        if self.tip.as_ref().is_some_and(|tip| context.chain.is_abandoned(tip)) {
            self.tip = None;
        }
        match self.lag(context).filter(|lag| self.can_use_block_after(lag.tip, context)) {
            Some(lag) if context.chain.blocks().contains(lag.tip + 1) => {
                self.patience.on_delivery();
                self.patience.pause();
            }
            Some(lag) => self.patience.wait(lag, head.is_some(), context),
            None => self.patience.stop(),
        }
    }

    /// Moves the tip to where a reorganisation takes the store, or gives it up.
    pub(super) fn set_tip(&mut self, tip: Option<TrustedHeader>) {
        self.tip = tip;
        self.bad_block_after = None;
    }

    /// How far the tip is behind, if it is.
    fn lag(&self, Context { chain, now, .. }: Context<'_>) -> Option<Lag> {
        let tip = self.tip.as_ref()?;
        let newest = chain.headers().newest()?;
        // If every node left its base for a header from the future, none could take the chain's next block.
        let is_trusted = !chain.is_from_future(newest)
            || !newest.is_signed()
            || chain.blocks().contains(tip.number.saturating_add(1));
        let is_behind = newest.number > tip.number && is_trusted;
        is_behind.then(|| Lag {
            tip: tip.number,
            newest: newest.number,
            time: self.behind_for(now),
        })
    }

    /// Notes that a part of block `number` has arrived.
    pub(super) fn on_delivery(&mut self, number: u64) {
        if self.tip.as_ref().is_some_and(|tip| tip.number.checked_add(1) == Some(number)) {
            self.patience.on_delivery();
        }
    }

    /// Notes that the blocks up to `tip` did not make the store complete. If they should have, only healing can help.
    /// A `highest_target` of zero is not known.
    pub(super) fn on_blocks_fell_short(&mut self, tip: TrustedHeader, highest_target: u64) {
        let is_past_heal = (1..=tip.number).contains(&highest_target);
        self.tip = Some(tip);
        if is_past_heal {
            self.leave_tip();
        }
    }

    /// Gives up a tip from which no blocks make the store complete.
    pub(super) fn leave_tip(&mut self) {
        if let Some(tip) = self.tip.take() {
            self.left_tip = tip.number;
        }
    }

    /// How long the store has been waiting for its next block.
    pub(super) fn behind_for(&self, now: Duration) -> Duration {
        self.behind_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// The blocks to apply to the tip, up to `max_bytes`, if the next one is here. The store need
    /// not hold the roots that it `may_skip`.
    pub(super) fn next_blocks(
        &self,
        chain: &Chain,
        max_bytes: usize,
        may_skip: impl Fn(&TrustedHeader) -> bool,
    ) -> Option<Vec<(TrustedHeader, Bytes)>> {
        let head = self.tip.as_ref()?;
        if self.bad_block_after == Some(head.number) {
            return None;
        }
        let mut run = chain.blocks().run(head.number.checked_add(1)?, usize::MAX, max_bytes);
        let count = run.len();
        // The last block of a run may be held back for want of a signed child, so the child is looked at too.
        if let Some(child) = run.last().and_then(|(last, _)| last.number.checked_add(1)) {
            run.extend(chain.blocks().run(child, 1, 0));
        }
        let mut run = chain.blocks_to_apply(head, run);
        run.truncate(count);
        if self.caught_up {
            run.truncate(run.iter().take_while(|(header, _)| may_skip(header)).count() + 1);
        }
        Some(run).filter(|run| !run.is_empty())
    }

    pub(super) fn has_caught_up(&self) -> bool {
        self.caught_up
    }

    /// Notes that a peer has sent state that verified. Blocks do not bring back what damage has cost, so
    /// a store that `has_lost_records` gives up its tip: a replay would only waste the replies on their way.
    pub(super) fn on_served(&mut self, has_lost_records: bool, now: Duration) {
        self.served_at = Some(now);
        if has_lost_records {
            self.leave_tip();
        }
    }

    /// A pivot before this number would undo blocks that have been applied.
    pub(super) fn left_tip(&self) -> u64 {
        self.left_tip
    }

    /// Whether the blocks that are here may end a heal toward root number `pivot`. While peers serve
    /// that heal, they must get at least as far. Otherwise one old block for each new root would
    /// have it start again for ever.
    pub(super) fn may_end_heal(&self, pivot: u64, blocks: &Blocks, now: Duration) -> bool {
        let tip = self.tip.as_ref().map_or(0, |tip| tip.number);
        !self.is_served(now) || (tip..pivot).all(|before| blocks.contains(before + 1))
    }

    pub(super) fn served_at(&self) -> Option<Duration> {
        self.served_at
    }

    /// Whether a peer has lately sent state that verified.
    pub(super) fn is_served(&self, now: Duration) -> bool {
        self.served_at.is_some_and(|at| now < at + self.patience.usual())
    }

    /// Whether a heal has been served, and has now been left waiting for longer than a round trip takes.
    pub(super) fn is_heal_stalled(&self, now: Duration) -> bool {
        self.served_at.is_some_and(|at| now >= at + SHORT_PATIENCE.min(self.root_interval))
    }

    /// Whether the store could go on by blocks from its `base`.
    pub(super) fn may_build_on(&self, base: &TrustedHeader) -> bool {
        self.tip.is_some() && self.bad_block_after != Some(base.number)
    }

    /// Notes that the heal is being undone.
    pub(super) fn on_undoing(&mut self) {
        self.served_at = None;
    }

    /// Notes that the blocks up to number `last`, of `bytes` in all, are being applied to the tip.
    pub(super) fn on_blocks(&mut self, last: u64, bytes: usize, context: Context<'_>) {
        let count = last.saturating_sub(self.tip.as_ref().map_or(last, |tip| tip.number));
        let behind = self.lag(context).map_or(0, |lag| lag.newest - lag.tip);
        self.patience.on_blocks(count as u32, bytes, behind);
        self.blackouts = Blackouts::new(self.root_interval);
    }

    /// See [`Patience::on_heal_ended`].
    pub(super) fn on_heal_ended(&mut self, number: u64, now: Duration) {
        self.patience.on_heal_ended(number, now);
        self.blackouts.end(now);
    }

    /// Notes that the store holds no root.
    pub(super) fn on_rootless(&mut self, now: Duration) {
        self.blackouts.begin(now);
    }

    /// Whether the next heal is put off while the root is fresh.
    pub(super) fn puts_off_healing(&self) -> bool {
        self.blackouts.are_too_long() && self.tip.is_some()
    }

    /// Whether a complete store that has no block to apply should heal.
    pub(super) fn must_heal(&mut self, context: Context<'_>) -> bool {
        let lag = self.lag(context);
        if lag.is_none() && self.tip.is_some() {
            self.behind_since = None;
            self.caught_up = true;
            return false;
        }
        self.behind_since.get_or_insert(context.now);
        match lag.filter(|lag| self.can_use_block_after(lag.tip, context)) {
            Some(lag) => self.patience.must_heal(lag, context),
            None => true,
        }
    }

    /// Whether there is any point in waiting for the block after number `tip`.
    fn can_use_block_after(&self, tip: u64, Context { chain, peers, .. }: Context<'_>) -> bool {
        let next = tip + 1;
        let headers = chain.headers();
        let is_offered = || peers.all().any(|peer| peer.holdings().will_offer_block(next));
        // Other clients have an access list as soon as they have its root, or never.
        let may_come = headers.newest().is_some_and(TrustedHeader::is_signed) || is_offered();
        may_come && chain.can_check_block(next) && self.bad_block_after != Some(tip)
    }

    /// Whether the store has waited for its next block for as long as peers are waited for.
    pub(super) fn has_waited(&self, now: Duration) -> bool {
        self.behind_for(now) > self.patience.usual()
    }

    pub(super) fn patience(&self) -> &Patience {
        &self.patience
    }

    /// See [`Patience::spares`].
    pub(super) fn spares(&self, peer: &Peer) -> bool {
        self.tip.as_ref().is_some_and(|tip| self.patience.spares(peer, tip.number))
    }

    /// Notes that the store has become complete at a newer root.
    pub(super) fn on_advanced(&mut self) {
        self.patience.stop();
        self.behind_since = None;
    }

    /// Notes that the blocks after this `number` did not give their header's root, or cannot be checked.
    pub(super) fn on_bad_block(&mut self, number: u64) {
        self.bad_block_after = Some(number);
    }

    /// The last such number.
    pub(super) fn bad_block_after(&self) -> Option<u64> {
        self.bad_block_after
    }

    /// Notes that the store is not complete.
    pub(super) fn on_syncing(&mut self) {
        self.caught_up = false;
    }
}
