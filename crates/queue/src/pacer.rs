//! A token bucket, kept as the time until which the bytes so far are paid for.

use std::time::Duration;

/// A slice takes this long, which is all that a more urgent message waits for. Each costs a wake-up.
const SLICE_TIME: Duration = Duration::from_millis(10);

/// Two full segments. A receiver delays its acknowledgement of fewer.
pub(crate) const MIN_SLICE_BYTES: usize = 2 * 1448;

/// A limit on bytes a second. Times count from any fixed start.
#[derive(Debug)]
pub struct Pacer {
    /// Bytes a second, if there is a limit.
    rate: Option<f64>,
    /// Unused time is saved up to this much, which makes up for timers that fire late.
    burst: Duration,
    paid_until: Duration,
}

impl Pacer {
    /// A limit of `rate`, if any, that saves up unused time up to `burst`.
    pub fn new(rate: Option<f64>, burst: Duration) -> Self {
        Self { rate, burst, paid_until: Duration::ZERO }
    }

    pub(crate) fn rate(&self) -> Option<f64> {
        self.rate
    }

    pub(crate) fn set_rate(&mut self, rate: Option<f64>) {
        self.rate = rate;
    }

    /// When the next slice may go.
    pub fn ready_at(&self) -> Duration {
        self.paid_until.saturating_sub(self.burst)
    }

    pub(crate) fn slice_bytes(&self) -> Option<usize> {
        self.rate.map(|rate| ((rate * SLICE_TIME.as_secs_f64()) as usize).max(MIN_SLICE_BYTES))
    }

    /// Counts `bytes` that have gone.
    pub fn pay(&mut self, bytes: usize, now: Duration) {
        self.paid_until = self.paid_until.max(now) + self.time_for(bytes);
    }

    /// Takes back `bytes` that were counted.
    pub fn refund(&mut self, bytes: usize) {
        self.paid_until = self.paid_until.saturating_sub(self.time_for(bytes));
    }

    fn time_for(&self, bytes: usize) -> Duration {
        self.rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate))
    }
}
