//! Random choices of whom to dial and whom to keep, which no peer can foresee or earn.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use super::demand::Demand;
use super::node::Connection;

/// In this time a node makes as many swaps as it dials peers: one every 6 s in a join, and every 25 s
/// after it. A swap costs a second or two of one peer's work, which is under 1% of a download.
const TURNOVER: Duration = Duration::from_secs(300);

/// A node with few slots that is surrounded must still find another peer soon.
const MAX_SWAP_INTERVAL: Duration = Duration::from_secs(30);

/// A node that has fallen behind loses little with a peer, so it swaps this often however few it has.
const BEHIND_SWAP_INTERVAL: Duration = Duration::from_secs(6);

/// All slots are drawn again when the subnets to draw from have grown by this factor. Every node hears of
/// the same servers first, those that the bootnodes list, and a crowd would otherwise stay with them.
const REDRAW_GROWTH: f64 = 1.25;

/// That is only for so long after the start. Later an attacker with many subnets could use it to displace
/// the fastest peers.
const REDRAW_PERIOD: Duration = Duration::from_secs(60);

/// The time between the swaps of a redraw.
const REDRAW_INTERVAL: Duration = Duration::from_millis(250);

/// One draw, which holds until a peer has been swapped.
#[derive(Clone, Copy, Debug)]
pub(super) struct Draw {
    secret: u64,
    drawn_at: Duration,
    /// When the last redraw began, and how many subnets there were to draw from.
    redrawn_at: Duration,
    subnets: usize,
    /// A peer that has delivered this many bytes has done its part.
    quota_bytes: Option<u64>,
}

impl Draw {
    pub(super) fn new(secret: u64) -> Self {
        let (drawn_at, redrawn_at) = Default::default();
        Self { secret, drawn_at, redrawn_at, subnets: 0, quota_bytes: None }
    }

    pub(super) fn set_quota(&mut self, quota_bytes: Option<u64>) {
        self.quota_bytes = quota_bytes;
    }

    /// The number that `holder` has drawn.
    pub(super) fn ticket(self, holder: impl Hash) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.secret, self.drawn_at, holder))
    }

    /// Begins a redraw if one is due. Among few servers it would mostly pick the same ones again.
    pub(super) fn on_server_subnets(&mut self, now: Duration, subnets: usize, demand: Demand) {
        let has_grown = subnets as f64 > self.subnets as f64 * REDRAW_GROWTH;
        if has_grown && subnets > 2 * demand.dials() && demand.needs_peers && now < REDRAW_PERIOD {
            (self.redrawn_at, self.subnets) = (now, subnets);
        }
    }

    /// Whether we dialled this peer when we knew far fewer servers, or it has delivered its quota.
    pub(super) fn is_provisional(self, connection: Connection) -> bool {
        let has_met_quota = self.quota_bytes.is_some_and(|it| connection.delivered_bytes >= it);
        !connection.inbound && (connection.since < self.redrawn_at || has_met_quota)
    }

    pub(super) fn is_swap_due(self, now: Duration, demand: Demand) -> bool {
        let longest = if demand.is_behind() { BEHIND_SWAP_INTERVAL } else { MAX_SWAP_INTERVAL };
        now >= self.drawn_at + longest.min(TURNOVER / demand.dials().max(1) as u32)
    }

    pub(super) fn is_redraw_due(self, now: Duration) -> bool {
        now >= self.drawn_at + REDRAW_INTERVAL
    }

    pub(super) fn has_swapped_since(self, time: Duration) -> bool {
        self.drawn_at > time
    }

    pub(super) fn on_swap(&mut self, now: Duration) {
        self.drawn_at = now;
    }
}
