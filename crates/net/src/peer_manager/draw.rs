//! Random choices of whom to dial and whom to keep, which no peer can foresee or earn, and when peers are swapped.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use super::node::Connection;
use super::pools::{Demand, Pool};

/// In this time a node makes as many swaps as it dials peers: one every 6 s in a join, and every 25 s
/// after it. A swap costs a second or two of one peer's work, which is under 1% of a download.
const TURNOVER: Duration = Duration::from_secs(300);

/// A node with few slots that is surrounded must still find another peer soon.
const MAX_SWAP_INTERVAL: Duration = Duration::from_secs(30);

/// A node that has fallen behind loses little with a peer, so it swaps this often however few it has.
const BEHIND_SWAP_INTERVAL: Duration = Duration::from_secs(6);

/// A joiner tries another fellow this often, so in a quarter of a minute it is rid of the third that give nothing.
const FELLOW_SWAP_INTERVAL: Duration = Duration::from_secs(3);

/// A full node swaps a caller this often. Each time, the replies in flight to one peer are lost.
pub(super) const CALLER_SWAP_INTERVAL: Duration = Duration::from_secs(2);

/// All slots are drawn again when the subnets to draw from have grown by this factor. Every node hears of
/// the same servers first, those that the bootnodes list, and a crowd would otherwise stay with them.
const REDRAW_GROWTH: f64 = 1.25;

/// That is only for so long after the start. Later an attacker with many subnets could use it to displace
/// the fastest peers.
const REDRAW_PERIOD: Duration = Duration::from_secs(60);

/// The time between the swaps of a redraw.
const REDRAW_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct Draw {
    secret: u64,
    swapped_at: BTreeMap<Pool, Duration>,
    /// When the last redraw began, and how many subnets there were to draw from.
    redrawn_at: Duration,
    subnets: usize,
    /// A peer that has delivered this many bytes has done its part.
    quota_bytes: Option<u64>,
}

impl Draw {
    pub(super) fn new(secret: u64) -> Self {
        Self { secret, ..Self::default() }
    }

    pub(super) fn set_quota(&mut self, quota_bytes: Option<u64>) {
        self.quota_bytes = quota_bytes;
    }

    /// The number that `holder` has drawn.
    pub(super) fn ticket(&self, holder: impl Hash) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.secret, holder))
    }

    /// Begins a redraw if one is due. Among few servers it would mostly pick the same ones again.
    pub(super) fn on_server_subnets(&mut self, now: Duration, subnets: usize, demand: Demand) {
        let has_grown = subnets as f64 > self.subnets as f64 * REDRAW_GROWTH;
        if has_grown
            && subnets > 2 * demand.size(Pool::Servers).most
            && !demand.has_synced
            && now < REDRAW_PERIOD
        {
            self.redrawn_at = now;
            self.subnets = subnets;
        }
    }

    /// Whether we dialled this peer when we knew far fewer servers, or it has delivered its quota.
    pub(super) fn may_be_redrawn(&self, connection: Connection) -> bool {
        let has_met_quota = self.quota_bytes.is_some_and(|it| connection.delivered_bytes >= it);
        connection.since < self.redrawn_at || has_met_quota
    }

    pub(super) fn is_swap_due(&self, now: Duration, pool: Pool, demand: Demand) -> bool {
        let turnover = TURNOVER / demand.size(pool).most.max(1) as u32;
        let interval = match pool {
            Pool::Servers if demand.is_behind() => turnover.min(BEHIND_SWAP_INTERVAL),
            Pool::Servers => turnover.min(MAX_SWAP_INTERVAL),
            Pool::Fellows | Pool::Near => FELLOW_SWAP_INTERVAL,
            _ => CALLER_SWAP_INTERVAL,
        };
        now >= self.swapped_at(pool) + interval
    }

    pub(super) fn is_redraw_due(&self, now: Duration) -> bool {
        now >= self.swapped_at(Pool::Servers) + REDRAW_INTERVAL
    }

    pub(super) fn swapped_at(&self, pool: Pool) -> Duration {
        self.swapped_at.get(&pool).copied().unwrap_or_default()
    }

    pub(super) fn on_swap(&mut self, now: Duration, pool: Pool) {
        self.swapped_at.insert(pool, now);
    }
}
