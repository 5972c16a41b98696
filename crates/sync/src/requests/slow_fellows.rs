//! Leaving thin uplinks to their owners' requests, while other peers give us far more.
//!
//! A fellow's uplink is shared by all who ask it, so its rate in one answer says little of what it adds. But a window grows
//! until its answers are slow. So what the slow fellows deliver together is all that they have for us. If that is
//! little, they all rest. So do those that have not been tried, since every joiner would try each of them.
//!
//! A slow answer may be a gang's, so only its sender gets the whole rest at once. That of the others starts short, and
//! doubles with each slow answer to a request that was sent after it.

use std::time::Duration;

use super::downlink::Downlink;
use crate::peers::{PATIENCE, Peer};

/// They rest once we get this many times as much from the other peers.
const NEGLIGIBLE_FACTOR: f64 = 4.0;

/// The rest is as long as their last answer took, and longer the less they add, up to this factor.
const MAX_REST_FACTOR: f64 = 16.0;

/// What the far fellows that answer slowly deliver, and until when they all rest.
#[derive(Debug, Default)]
pub(super) struct SlowFellows {
    delivered: Downlink,
    rest_until: Duration,
    rest_factor: f64,
    /// What all peers were delivering when the last rest began, in bytes a second.
    total_rate: f64,
}

impl SlowFellows {
    /// Notes a far `fellow`'s answer of so many `bytes` to a request that was `sent` then.
    pub(super) fn on_answer(
        &mut self,
        fellow: &mut Peer,
        bytes: usize,
        sent: Duration,
        total_rate: f64,
        now: Duration,
    ) {
        let Some(time) = fellow.slow_piece_time().map(|it| it.min(PATIENCE)) else { return };
        self.delivered.on_reply(bytes, now);
        let rate = self.delivered.rate(now).max(1.0);
        let factor = ((total_rate - rate) / (rate * NEGLIGIBLE_FACTOR)).min(MAX_REST_FACTOR);
        if factor <= 1.0 {
            self.rest_factor = 0.0;
            return;
        }
        self.total_rate = total_rate;
        fellow.set_slow_rest(now + time.mul_f64(factor));
        if sent >= self.rest_until {
            self.rest_factor = (2.0 * self.rest_factor).clamp(1.0, factor);
            self.rest_until = now + time.mul_f64(self.rest_factor);
        }
    }

    /// Until when all of them are asked for no ranges or code. Every rest ends if the other peers fall off.
    pub(super) fn rest_until(&self, total_rate: f64) -> Option<Duration> {
        (total_rate > self.total_rate / 2.0).then_some(self.rest_until)
    }
}
