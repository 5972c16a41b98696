//! Following the chain by blocks, and deciding when to give up on them and heal instead.
//!
//! Blocks are applied to the store's *tip*, which begins as the last header that it was complete at. A
//! heal does not take the tip away. If the blocks turn up after all, they wait in the store,
//! which is complete again once they reach the highest pivot that was healed to.

use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;

use super::Context;
use super::overtaking::Overtaking;
use crate::chain::{Blocks, MERGED_BYTES};
use crate::peers::{Peer, Peers};

/// A complete store waits this many root intervals for its next block before it heals instead. It
/// is half of what stays fresh by default, which leaves the other half for the heal.
const PATIENCE_ROOTS: u32 = 4;

/// It waits only this long when peers have later roots and none says that it has the block. Until it
/// has caught up, more than a third of them must say so. A finished join waits as long for the blocks after
/// its pivot, before it answers.
pub(super) const SHORT_PATIENCE: Duration = Duration::from_secs(1);

/// Where uplinks are thin it waits this many times as long. A heal would come over the same uplinks, and is
/// larger than the blocks, so a network that turned to healing would never catch up.
pub(super) const JAM_PATIENCE_FACTOR: u32 = 8;

/// A jam loses ground before it clears. So it is waited for again if the lag is this far below its worst.
const JAM_GAIN_ROOTS: u64 = 3;

/// Blocks whose roots nobody needs are applied together up to this size, which is five usual blocks. That saves
/// most of the work for small ones, and the write is no larger than a follower must expect.
const SKIPPED_BYTES: usize = 1 << 20;

/// The state of following.
#[derive(Debug)]
pub(super) struct Follower {
    root_interval: Duration,
    tip: Option<TrustedHeader>,
    /// Since when the store has been complete at a root that is not the newest.
    behind_since: Option<Duration>,
    /// The least lag since the store fell more than `PATIENCE_ROOTS` behind, and when it got to that.
    least_lag: Option<(u64, Duration)>,
    /// The greatest lag since then.
    worst_lag: u64,
    /// The lag at which a jam was last waited for again, unless the store has caught up or healed since.
    excused_lag: Option<u64>,
    overtaking: Overtaking,
    /// The number of the root whose next block did not give its header's root.
    bad_block_after: Option<u64>,
    /// Whether the newest root has been reached since the last heal. From then on each block is
    /// applied by itself, so that every root is held.
    caught_up: bool,
    /// When a peer last sent state that verified.
    served_at: Option<Duration>,
    /// The number of the tip that was [left](Self::leave_tip), or zero once the store is complete.
    left_tip: u64,
    /// Whether it has waited out its patience for a block, and none has come since.
    has_waited_in_vain: bool,
    /// Whether its peers have gone on without offering a block, and none has come since, from them or a validator.
    is_without_blocks: bool,
    /// Whether it has waited out its patience for a jam, no block has come since, and its heals have been quick.
    has_left_jam: bool,
}

impl Follower {
    pub(super) fn new(root_interval: Duration, tip: Option<TrustedHeader>) -> Self {
        Self {
            root_interval,
            tip,
            behind_since: None,
            least_lag: None,
            worst_lag: 0,
            excused_lag: None,
            overtaking: Overtaking::new(root_interval, patience(root_interval)),
            bad_block_after: None,
            caught_up: false,
            served_at: None,
            left_tip: 0,
            has_waited_in_vain: false,
            is_without_blocks: false,
            has_left_jam: false,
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
        } else {
            self.least_lag = None;
            self.excused_lag = None;
        }
        if self.tip.as_ref().is_some_and(|tip| context.chain.is_abandoned(tip)) {
            self.tip = None;
        }
        self.overtaking.review(self.tip.as_ref().map(|tip| tip.number), head.is_some(), context);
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
    fn leave_tip(&mut self) {
        if let Some(tip) = self.tip.take() {
            self.left_tip = tip.number;
        }
    }

    /// How long the store has been waiting for its next block.
    pub(super) fn behind_for(&self, now: Duration) -> Duration {
        self.behind_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// The blocks to apply to the tip, if the next one is here. The store need
    /// not hold the roots that it `may_skip`.
    pub(super) fn next_blocks(
        &self,
        blocks: &Blocks,
        may_skip: impl Fn(&TrustedHeader) -> bool,
    ) -> Option<Vec<(TrustedHeader, Bytes)>> {
        let head = self.tip.as_ref()?;
        if self.bad_block_after == Some(head.number) {
            return None;
        }
        let bytes = if self.caught_up { SKIPPED_BYTES } else { MERGED_BYTES };
        let mut run = blocks.run(head.number.checked_add(1)?, usize::MAX, bytes);
        if self.caught_up {
            run.truncate(run.iter().take_while(|(header, _)| may_skip(header)).count() + 1);
        }
        Some(run).filter(|run| !run.is_empty())
    }

    /// Notes that a peer has sent state that verified. Blocks do not bring back what damage has cost, so
    /// a store that `has_lost_records` gives up its tip: a replay would only waste the replies on their way.
    pub(super) fn on_served(&mut self, has_lost_records: bool, now: Duration) {
        self.served_at = Some(now);
        self.overtaking.on_served();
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

    /// Whether a peer has lately sent state that verified.
    pub(super) fn is_served(&self, now: Duration) -> bool {
        self.served_at.is_some_and(|at| now < at + patience(self.root_interval))
    }

    /// Notes that blocks are being applied to the tip, so the next ones are worth waiting for.
    pub(super) fn on_blocks(&mut self) {
        self.has_waited_in_vain = false;
        self.is_without_blocks = false;
        self.has_left_jam = false;
    }

    /// Notes that a heal has ended at root `number`, of this `age`. No real jam lets one end before the next root.
    pub(super) fn on_healed(&mut self, number: u64, age: Duration, now: Duration) {
        self.overtaking.on_healed(number, now);
        self.has_left_jam &= age <= self.root_interval;
    }

    /// Whether a complete store should give up waiting for the next block. It does not wait in vain twice:
    /// each root that it waits leaves it further behind, and makes the next heal longer.
    pub(super) fn must_heal(&mut self, context: Context<'_>) -> bool {
        let Context { chain, peers, now, is_uplink_thin, .. } = context;
        let Some(tip) = self.tip.clone() else {
            self.behind_since.get_or_insert(now);
            return true;
        };
        // While no root is fresh, a misdated header can be the newest. If every node left its base
        // for that one, none could take the chain's next block.
        let is_ahead = |it: &&TrustedHeader| it.number > tip.number && !chain.is_misdated(it, &tip);
        let headers = chain.headers();
        let Some(newest) = headers.newest().filter(is_ahead) else {
            self.behind_since = None;
            self.least_lag = None;
            self.excused_lag = None;
            self.overtaking.on_caught_up();
            self.caught_up = true;
            return false;
        };
        let waited = now - *self.behind_since.get_or_insert(now);
        let (head, next) = (tip.number, tip.number.saturating_add(1));
        // A single slow peer can make the uplink seem thin. It is no jam if the others have no block to send.
        let is_jam = is_uplink_thin && !peers.many_have_skipped(next);
        let offered = if self.caught_up || is_jam {
            peers.all().any(|peer| peer.holdings().will_offer_block(next))
        } else {
            peers.first_common_block(next, now) == Some(next)
        };
        let offered = offered && chain.can_check_block(next);
        // Anyone can claim a later root, so its header must be known too.
        let passed = newest.number > next
            && peers.all().any(|peer| peer.holdings().newest_root() > Some(next));
        let is_skipped = passed && !offered && waited > SHORT_PATIENCE;
        self.is_without_blocks |= is_skipped;
        // Among peers that all do without blocks, to wait each time would only leave it further behind.
        let none_will_come = self.is_without_blocks
            && peers.all().any(|peer| peer.holdings().newest_root() >= Some(next))
            && peers.all().all(|peer| peer.holdings().newest_block() < Some(head));
        let patience = patience(self.root_interval) * if is_jam { JAM_PATIENCE_FACTOR } else { 1 };
        let lag = newest.number - head;
        let mut not_gaining_for = self.not_gaining_for(lag, now);
        if is_jam && not_gaining_for > patience && self.waits_again(lag) {
            not_gaining_for = Duration::ZERO;
        }
        let shortfall = blocks_shortfall(head, newest.number, peers, now);
        self.has_waited_in_vain |= waited > patience;
        self.has_left_jam |= is_jam && waited.max(not_gaining_for) > patience;
        // Other clients do not take turns to offer access lists, so one that is not on offer is not waited for.
        let gives_up = (!newest.is_signed() && !offered)
            || (self.has_waited_in_vain && !is_jam)
            || self.has_left_jam
            || self.bad_block_after == Some(head)
            || next < headers.oldest_number()
            || none_will_come
            || is_skipped
            || (not_gaining_for > SHORT_PATIENCE && shortfall > PATIENCE_ROOTS.into())
            || waited.max(not_gaining_for) > patience;
        if gives_up {
            self.overtaking.give_up(now);
            return true;
        }
        let is_gaining = lag > PATIENCE_ROOTS.into() && not_gaining_for <= self.root_interval;
        self.overtaking.must_try(&tip, is_gaining, context)
    }

    pub(super) fn overtaking(&self) -> &Overtaking {
        &self.overtaking
    }

    /// Whether a jam that has outlasted the patience is waited for again, now that the store is `lag` roots behind.
    /// A lag that only swings is below its worst again and again, so each wait must also gain on the last.
    fn waits_again(&mut self, lag: u64) -> bool {
        let before = self.worst_lag.min(self.excused_lag.unwrap_or(u64::MAX));
        if lag + JAM_GAIN_ROOTS > before {
            return false;
        }
        self.least_lag = None;
        self.excused_lag = Some(lag);
        true
    }

    /// For how long the store has been far behind without getting nearer, now that it is `lag` roots behind.
    /// Blocks that trickle in at the chain's own pace would keep it there for ever.
    fn not_gaining_for(&mut self, lag: u64, now: Duration) -> Duration {
        if lag <= PATIENCE_ROOTS.into() {
            self.excused_lag = None;
        }
        match self.least_lag {
            Some((least, since)) if least <= lag => {
                self.worst_lag = self.worst_lag.max(lag);
                now - since
            }
            _ => {
                self.least_lag = (lag > u64::from(PATIENCE_ROOTS)).then_some((lag, now));
                self.worst_lag = lag;
                Duration::ZERO
            }
        }
    }

    /// Notes that the store has become complete at a newer root.
    pub(super) fn on_advanced(&mut self, now: Duration) {
        self.overtaking.give_up(now);
        self.behind_since = None;
    }

    /// Notes that the blocks after `head` did not give their header's root, or cannot be checked.
    pub(super) fn on_bad_block(&mut self, head: &TrustedHeader) {
        self.bad_block_after = Some(head.number);
    }

    /// Notes that the store is not complete.
    pub(super) fn on_syncing(&mut self) {
        self.caught_up = false;
    }
}

fn patience(root_interval: Duration) -> Duration {
    SHORT_PATIENCE + root_interval * PATIENCE_ROOTS
}

/// Whether `peer` may have blocks for a store at root number `head`. On a thin uplink it offers only
/// the blocks that it knows us to have, and it hears of ours late.
pub(super) fn has_blocks(peer: &Peer, head: u64) -> bool {
    peer.holdings().newest_block() >= Some(head.saturating_sub(PATIENCE_ROOTS.into()))
}

/// By how many roots the peers that have blocks from our `head` on are all behind one that has none. To wait for
/// their blocks cannot make that up, even in a jam, and that one may lose its slot meanwhile. A root counts only
/// up to the `newest` header.
fn blocks_shortfall(head: u64, newest: u64, peers: &Peers, now: Duration) -> u64 {
    let has_blocks = |peer: &&Peer| has_blocks(peer, head);
    // One that offers blocks and does not send them must not hide how far behind the others are.
    let senders = peers.all().filter(has_blocks).filter(|peer| peer.is_credible(now));
    // Blocks that a peer has applied are offered when it is our turn.
    let by_blocks =
        senders.map(Peer::holdings).filter_map(|it| it.newest_root().max(it.newest_block())).max();
    let others = peers.all().filter(|peer| !has_blocks(peer));
    let by_healing = others.filter_map(|peer| peer.holdings().newest_root()).max();
    let (Some(by_blocks), Some(by_healing)) = (by_blocks, by_healing) else { return 0 };
    by_healing.min(newest).saturating_sub(by_blocks)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a jam is waited for again after each wait, given the worst lag in that wait and its last.
    fn waits(lags: [(u64, u64); 3]) -> [bool; 3] {
        let mut follower = Follower::new(Duration::from_secs(1), None);
        follower.not_gaining_for(10, Duration::ZERO);
        lags.map(|(worst, last)| {
            follower.not_gaining_for(worst, Duration::ZERO);
            follower.waits_again(last)
        })
    }

    #[test]
    fn a_jam_is_waited_for_while_it_clears_and_not_for_as_long_as_the_lag_swings() {
        assert_eq!(waits([(30, 27), (27, 24), (26, 20)]), [true; 3]);
        assert_eq!(waits([(17, 13); 3]), [true, false, false]);
    }
}
