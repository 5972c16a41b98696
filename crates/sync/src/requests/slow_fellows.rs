//! Leaving thin uplinks to their owners' requests, while other peers give us far more.
//!
//! A fellow's uplink is shared by all who ask it, so its rate in one answer says little of what it adds. But a window grows
//! until its answers are slow. So what the slow fellows deliver together is all that they have for us. If that is
//! little, they all rest. So do those that have not been tried, since every joiner would try each of them.

use std::time::Duration;

use super::downlink::Downlink;
use crate::peers::PATIENCE;

/// They rest once we get this many times as much from the other peers.
const NEGLIGIBLE_FACTOR: f64 = 4.0;

/// The rest is as long as their last answer took, and longer the less they add, up to this factor.
const MAX_REST_FACTOR: f64 = 16.0;

/// What the far fellows that answer slowly deliver, and until when they rest.
#[derive(Debug, Default)]
pub(super) struct SlowFellows {
    delivered: Downlink,
    rest_until: Duration,
    /// What all peers were delivering when that began, in bytes a second.
    total_rate: f64,
}

impl SlowFellows {
    /// Notes an answer of so many `bytes` from a far fellow, and its `slow_time` for a piece if that is slow.
    pub(super) fn on_answer(
        &mut self,
        slow_time: Option<Duration>,
        bytes: usize,
        total_rate: f64,
        now: Duration,
    ) {
        let Some(time) = slow_time else { return };
        self.delivered.on_reply(bytes, now);
        let rate = self.delivered.rate(now).max(1.0);
        let factor = (total_rate - rate) / (rate * NEGLIGIBLE_FACTOR);
        if factor > 1.0 {
            self.rest_until = now + time.min(PATIENCE).mul_f64(factor.min(MAX_REST_FACTOR));
            self.total_rate = total_rate;
        }
    }

    /// Whether they are asked for no ranges or code. That ends early if the other peers fall off.
    pub(super) fn are_resting(&self, total_rate: f64, now: Duration) -> bool {
        now < self.rest_until && total_rate > self.total_rate / 2.0
    }
}
