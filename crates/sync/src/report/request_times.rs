//! How long requests have taken, in constant room.

use std::time::Duration;

/// Each bucket ends at 1.19 times the one before.
const BUCKETS_PER_DOUBLING: f64 = 4.0;

/// From a millisecond to over four minutes, which no request outlasts.
const BUCKETS: usize = 73;

/// A histogram of times.
#[derive(Debug)]
pub(super) struct RequestTimes([u32; BUCKETS]);

impl Default for RequestTimes {
    fn default() -> Self {
        Self([0; BUCKETS])
    }
}

impl RequestTimes {
    pub(super) fn add(&mut self, time: Duration) {
        let doublings = (time.as_secs_f64() * 1e3).max(1.0).log2();
        let bucket = ((doublings * BUCKETS_PER_DOUBLING).round() as usize).min(BUCKETS - 1);
        self.0[bucket] = self.0[bucket].saturating_add(1);
    }

    /// The time, to within a tenth, that `percent` of the requests did not exceed.
    pub(super) fn percentile_ms(&self, percent: u64) -> Option<u64> {
        let total: u64 = self.0.iter().copied().map(u64::from).sum();
        let rank = (total * percent).div_ceil(100).max(1);
        let mut seen = 0;
        let bucket = self.0.iter().position(|count| {
            seen += u64::from(*count);
            seen >= rank
        })?;
        Some((bucket as f64 / BUCKETS_PER_DOUBLING).exp2().round() as u64)
    }
}

#[test]
fn two_slow_requests_in_a_hundred_show_in_the_slowest_percent_and_not_in_the_median() {
    let mut times = RequestTimes::default();
    assert_eq!(times.percentile_ms(50), None);
    for ms in [30; 98].into_iter().chain([4_000, 3_600_000]) {
        times.add(Duration::from_millis(ms));
    }
    assert_eq!([50, 99].map(|percent| times.percentile_ms(percent)), [Some(32), Some(4_096)]);
}
