//! Leaving thin uplinks to their owners' requests, while other peers give us far more.
//!
//! A fellow's uplink is shared by all who ask it, so its rate in one answer says little of what it adds. But a window grows
//! until its answers are slow. So what the slow fellows deliver together is all that they have for us. If that is
//! little, they all rest. So do those that have not been tried, since every joiner would try each of them.
//!
//! One slow answer may be a gang's, and says little of the fellows that have not been tried. So the first rest is short,
//! and only a fellow that is tried after a rest can earn a longer one.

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
    /// How many times as long as an answer that rest is. The next has at most twice this factor.
    rest_factor: f64,
    /// What all peers were delivering when that began, in bytes a second.
    total_rate: f64,
}

impl SlowFellows {
    /// Notes an answer of so many `bytes` to a request that was `sent` to a far fellow, which takes `time` for a piece.
    pub(super) fn on_slow_answer(
        &mut self,
        time: Duration,
        bytes: usize,
        sent: Duration,
        total_rate: f64,
        now: Duration,
    ) {
        self.delivered.on_reply(bytes, now);
        if sent < self.rest_until {
            return;
        }
        let rate = self.delivered.rate(now).max(1.0);
        let factor = (total_rate - rate) / (rate * NEGLIGIBLE_FACTOR);
        self.rest_factor = factor.min((2.0 * self.rest_factor).clamp(1.0, MAX_REST_FACTOR));
        if factor > 1.0 {
            self.rest_until = now + time.min(PATIENCE).mul_f64(self.rest_factor);
            self.total_rate = total_rate;
        }
    }

    /// Whether they are asked for no ranges or code. That ends early if the other peers fall off.
    pub(super) fn are_resting(&self, total_rate: f64, now: Duration) -> bool {
        now < self.rest_until && total_rate > self.total_rate / 2.0
    }
}
