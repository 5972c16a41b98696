//! Whether our own link is full, as far as the replies show.
//!
//! On a full link every request is slow through no fault of its holder, and a duplicate would only
//! take bandwidth from the original.

use std::time::Duration;

/// The link's present rate is averaged over about this long, and its best rate over this long,
/// which evens out replies that arrive together.
const RECENT: Duration = Duration::from_millis(250);
const SUSTAINED: Duration = Duration::from_secs(1);

/// The link counts as full from this share of its best rate.
const FULL_SHARE: f64 = 0.5;

/// The rate at which bytes of replies arrive.
#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// Bytes a second, averaged over [`RECENT`] and over [`SUSTAINED`], as of `updated_at`.
    recent: f64,
    sustained: f64,
    best: f64,
    updated_at: Duration,
}

impl Downlink {
    pub(super) fn on_reply(&mut self, bytes: usize, now: Duration) {
        let add = |rate, period: Duration| {
            self.fade(rate, period, now) + bytes as f64 / period.as_secs_f64()
        };
        let recent = add(self.recent, RECENT);
        self.sustained = add(self.sustained, SUSTAINED);
        self.recent = recent;
        self.best = self.best.max(self.sustained);
        self.updated_at = now;
    }

    /// Whether replies have lately filled it, and the `expected_bytes` still to come will keep it so
    /// for about the round trip of another request. A gang cannot feign this by sitting on requests.
    pub(super) fn is_full(&self, expected_bytes: usize, now: Duration) -> bool {
        let coming = expected_bytes as f64 / RECENT.as_secs_f64();
        self.fade(self.recent, RECENT, now).min(coming) > self.best * FULL_SHARE
    }

    /// Whether its [rate](Self::rate) is that of a full link.
    pub(super) fn is_near_its_best(&self, now: Duration) -> bool {
        self.rate(now) > self.best * FULL_SHARE
    }

    /// The bytes a second that have lately arrived.
    pub(super) fn rate(&self, now: Duration) -> f64 {
        self.fade(self.sustained, SUSTAINED, now)
    }

    fn fade(&self, rate: f64, period: Duration, now: Duration) -> f64 {
        rate * libm::exp(-(now - self.updated_at).div_duration_f64(period))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_full_at_its_usual_rate_and_free_soon_after_that_falls_to_a_trickle() {
        let (mut downlink, at) = (Downlink::default(), Duration::from_millis);
        assert!(!downlink.is_full(usize::MAX, at(0)));
        (0..500).for_each(|tick| downlink.on_reply(100_000, at(tick * 10)));
        assert!(downlink.is_full(usize::MAX, at(5_100)) && !downlink.is_full(100_000, at(5_100)));
        (510..540).for_each(|tick| downlink.on_reply(10_000, at(tick * 10)));
        assert!(!downlink.is_full(usize::MAX, at(5_400)));
    }
}
