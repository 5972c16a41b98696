//! A rate, averaged over the recent past.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Average {
    /// Bytes a second.
    pub rate: f64,
    pub measured_for: Duration,
}

impl Average {
    /// Takes in a `rate` that has held for `time`. All before that counts for at most `memory`.
    pub(crate) fn add(&mut self, rate: f64, time: Duration, memory: Duration) {
        self.measured_for = self.measured_for.min(memory) + time;
        self.rate += (rate - self.rate) * time.div_duration_f64(self.measured_for);
    }
}
