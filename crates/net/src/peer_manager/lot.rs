//! Random choices of whom to dial and whom to keep, which no peer can foresee or earn.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use super::demand::Demand;

/// In this time a node makes as many swaps as it dials peers: one every 6 s in a join, and every 25 s
/// after it. A swap costs a second or two of one peer's work, which is under 1% of a download.
const TURNOVER: Duration = Duration::from_secs(300);

/// A node with few slots that is surrounded must still find another peer soon.
const MAX_SWAP_INTERVAL: Duration = Duration::from_secs(30);

/// A node that has fallen behind loses little with a peer, so it swaps this often however few it has.
const BEHIND_SWAP_INTERVAL: Duration = Duration::from_secs(6);

/// One draw, which holds until a peer has been swapped.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lot {
    secret: u64,
    drawn_at: Duration,
}

impl Lot {
    pub(super) fn new(secret: u64) -> Self {
        Self { secret, drawn_at: Duration::ZERO }
    }

    /// The number that `holder` has drawn.
    pub(super) fn ticket(self, holder: impl Hash) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.secret, self.drawn_at, holder))
    }

    pub(super) fn is_swap_due(self, now: Duration, demand: Demand) -> bool {
        let longest = if demand.is_behind() { BEHIND_SWAP_INTERVAL } else { MAX_SWAP_INTERVAL };
        now >= self.drawn_at + longest.min(TURNOVER / demand.dials().max(1) as u32)
    }

    pub(super) fn on_swap(&mut self, now: Duration) {
        self.drawn_at = now;
    }
}
