//! When a store that is behind heals, and does not go on waiting for blocks.
//!
//! A heal is larger than the blocks that it replaces, so it cannot be quicker from a peer that sends those.
//! Hence one rule: **heal from the peers that do not send the next block, once blocks have lost too much time.**
//!
//! Blocks lose the time for which the store waits for them, and each wins some of it back. Time in which our own
//! writer, processor or link is the limit does not count, since a heal would need more of all three.

use std::time::Duration;

use super::Context;
use crate::chain::CROWDED_RATE;
use crate::peers::Peer;

/// Blocks may lose this many root intervals, and [`SHORT_PATIENCE`]. It is half of what stays fresh by default,
/// which leaves the other half for the heal.
const PATIENCE_ROOTS: u32 = 4;

/// They may lose only this much if they could not bring the store near to where a heal could. A finished join
/// waits as long for the blocks after its pivot, before it answers.
pub(super) const SHORT_PATIENCE: Duration = Duration::from_secs(1);

/// Every node is one root behind while a block spreads. From this many on it is trailing.
const TRAILING_ROOTS: u64 = 2;

/// Blocks lose time unless they come at least this many times as fast as the chain makes them.
const GAINING_PACE: u32 = 2;

/// Far behind, they must also come at this many bytes a second, which is half of a home's uplink, or else so
/// fast that they would catch up within [`PATIENCE_ROOTS`]. A gang may have kept old blocks to hand them out slowly.
pub(super) const FAIR_RATE: f64 = 1_000_000.0;

/// A heal that has not gained on the chain doubles the time that blocks may lose, up to this many times.
const MAX_DOUBLINGS: u32 = 5;

/// Where uplinks are crowded, a block can take this many times as long as the slowest before it.
const SLOWEST_FACTOR: u32 = 7;

/// With each block that is waited for, this much is remembered of the slowest.
const SLOWEST_KEPT_SHARE: f64 = 0.9;

/// The measurements that the rule goes by.
#[derive(Debug)]
pub(super) struct Patience {
    root_interval: Duration,
    /// When the store was last seen to be waiting for peers, if it has been since.
    waited_at: Option<Duration>,
    lost: Duration,
    /// For how long the next block has been on offer without any of it coming. A heal does not end that.
    withheld: Duration,
    /// The longest that this has lately been for a block that then came.
    slowest: Duration,
    doublings: u32,
    race: Option<Race>,
}

/// A heal beside blocks that are still coming.
#[derive(Clone, Copy, Debug)]
struct Race {
    /// The number of the root that the store was complete at.
    from: u64,
    began_at: Duration,
}

/// How far a store is behind.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lag {
    /// The numbers of its tip and of the newest header.
    pub tip: u64,
    pub newest: u64,
    /// For how long it has been behind at that tip.
    pub time: Duration,
}

impl Patience {
    pub(super) fn new(root_interval: Duration) -> Self {
        Self {
            root_interval,
            waited_at: None,
            lost: Duration::ZERO,
            withheld: Duration::ZERO,
            slowest: Duration::ZERO,
            doublings: 0,
            race: None,
        }
    }

    /// How long peers are waited for, unless something has been measured.
    pub(super) fn usual(&self) -> Duration {
        SHORT_PATIENCE + self.root_interval * PATIENCE_ROOTS
    }

    fn longest(&self) -> Duration {
        self.usual() * (1 << self.doublings)
    }

    /// Counts the time since the last call, in which the store has lacked its next block.
    pub(super) fn wait(&mut self, lag: Lag, is_complete: bool, context: Context<'_>) {
        let Context { peers, requests, now, .. } = context;
        let passed = now - self.waited_at.replace(now).unwrap_or(now);
        let is_ahead = |peer: &Peer| {
            peer.holdings().newest_state().max(peer.holdings().newest_block()) > Some(lag.tip)
        };
        if requests.are_we_the_limit(peers, now) || !peers.all().any(is_ahead) {
            return;
        }
        if is_complete && self.is_trailing(lag.newest, lag) {
            self.lost = (self.lost + passed).min(self.longest());
        }
        if peers.all().any(|peer| offers_block(peer, lag.tip + 1)) {
            self.withheld += passed;
        }
        if self.is_withheld() {
            self.race = None;
        }
    }

    /// Notes that the store is not waiting for peers.
    pub(super) fn pause(&mut self) {
        self.waited_at = None;
    }

    /// Notes that some of the next block has come.
    pub(super) fn on_delivery(&mut self) {
        let waited = std::mem::take(&mut self.withheld).min(self.usual());
        if !waited.is_zero() {
            self.slowest = waited.max(self.slowest.mul_f64(SLOWEST_KEPT_SHARE));
        }
    }

    /// Notes that `count` blocks of `bytes` in all are being applied to a store that is so many roots `behind`.
    pub(super) fn on_blocks(&mut self, count: u32, bytes: usize, behind: u64) {
        self.on_delivery();
        let made_in = self.root_interval * count;
        let by_pace = made_in.div_f64(1.0 + behind as f64 / f64::from(PATIENCE_ROOTS));
        let by_size = Duration::from_secs_f64(bytes as f64 / FAIR_RATE);
        self.lost = self.lost.saturating_sub(by_pace.max(by_size).min(made_in / GAINING_PACE));
        if self.lost.is_zero() {
            self.doublings = 0;
        }
    }

    /// Notes that the block which the store was waiting for is no longer of use.
    pub(super) fn stop(&mut self) {
        self.pause();
        self.race = None;
    }

    /// Notes that a heal which had written has left the store at root `number`, with or without the help of blocks.
    pub(super) fn on_heal_ended(&mut self, number: u64, now: Duration) {
        let Some(Race { from, began_at }) = self.race.take() else { return };
        let roots = u32::try_from(number.saturating_sub(from)).unwrap_or(u32::MAX);
        if now - began_at < self.root_interval.saturating_mul(roots) {
            self.doublings = 0;
        } else {
            self.doublings = (self.doublings + 1).min(MAX_DOUBLINGS);
            self.lost = self.lost.min(self.longest() / 2);
        }
    }

    /// The rule, for a complete store that lacks its next block.
    pub(super) fn must_heal(&mut self, lag: Lag, context: Context<'_>) -> bool {
        let Context { chain, peers, now, .. } = context;
        if self.is_withheld() {
            return true;
        }
        let next = lag.tip + 1;
        let senders = peers.all().filter(|peer| sends_block(peer, next));
        // A peer that offers blocks and sends none must not hide how far behind the others are.
        let credible = senders.clone().filter(|peer| peer.is_credible(now)).map(Peer::holdings);
        let by_blocks = credible.filter_map(|it| it.newest_root().max(it.newest_block())).max();
        // Anyone can claim a later root, so its header must be known too.
        let by_healing = newest_without_block(peers.all(), next).min(lag.newest);
        let is_near = |number: u64| number.saturating_add(PATIENCE_ROOTS.into()) >= by_healing;
        let allowed = if !by_blocks.is_some_and(is_near) {
            SHORT_PATIENCE
        } else if is_near(lag.tip) {
            self.longest()
        } else {
            let bytes = chain.headers().newest().map_or(0, |newest| newest.block_bytes);
            let first_block = SHORT_PATIENCE + Duration::from_secs_f64(bytes as f64 / CROWDED_RATE);
            self.longest().min(first_block * (1 << self.doublings))
        };
        let has_senders = senders.count() > 0;
        let would_gain =
            if has_senders { self.is_trailing(by_healing, lag) } else { by_healing >= next };
        let must_heal = would_gain && self.lost >= allowed;
        if must_heal && has_senders {
            self.race.get_or_insert(Race { from: lag.tip, began_at: now });
        } else {
            self.race = None;
        }
        must_heal
    }

    /// The least pivot at which a heal would get ahead of the blocks. Their senders would vote for their own roots.
    pub(super) fn least_pivot(&self, context: Context<'_>) -> u64 {
        let Context { chain, peers, now, .. } = context;
        let Some((race, newest)) = self.race.zip(chain.headers().newest()) else { return 0 };
        let credible = peers.all().filter(|peer| peer.is_credible(now));
        newest_without_block(credible, race.from + 1).min(newest.number)
    }

    /// Whether `peer` is asked only for blocks, so that a heal takes nothing from the uplinks that carry those.
    pub(super) fn spares(&self, peer: &Peer, tip: u64) -> bool {
        self.race.is_some() && sends_block(peer, tip.saturating_add(1))
    }

    /// Whether blocks come fast enough for the store to catch up.
    pub(super) fn are_blocks_gaining(&self) -> bool {
        self.lost.max(self.withheld) < self.usual()
    }

    fn is_withheld(&self) -> bool {
        self.withheld > self.usual() + self.slowest * SLOWEST_FACTOR
    }

    /// Whether root `number` is further ahead than it takes a block to spread.
    fn is_trailing(&self, number: u64, lag: Lag) -> bool {
        let roots = number.saturating_sub(lag.tip);
        roots >= TRAILING_ROOTS || (roots > 0 && lag.time > self.usual())
    }
}

/// Whether `peer` has block `number`, or follows by blocks and has yet to get that one.
fn sends_block(peer: &Peer, number: u64) -> bool {
    let holdings = peer.holdings();
    offers_block(peer, number)
        || (holdings.may_offer_block(number) && holdings.newest_root() < Some(number))
}

/// Whether `peer` has block `number`. A lark/1 peer on a slow uplink announces it only in our turn.
fn offers_block(peer: &Peer, number: u64) -> bool {
    let holdings = peer.holdings();
    holdings.has_block(number) || (holdings.may_offer_block(number) && holdings.has_root(number))
}

/// The newest root of those `peers` that do not send block `number`, or zero.
fn newest_without_block<'a>(peers: impl Iterator<Item = &'a Peer>, number: u64) -> u64 {
    let others = peers.filter(|peer| !sends_block(peer, number));
    others.filter_map(|peer| peer.holdings().newest_state()).max().unwrap_or(0)
}
