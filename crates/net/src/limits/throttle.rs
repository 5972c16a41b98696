//! A cap on the bytes a second that one or several connections move in one direction.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A connection moves this share of a second's bytes at a turn, so that many take turns often.
const TURNS_A_SECOND: u64 = 200;

/// Unused time is saved up to this much, which makes up for timers that fire late.
const BURST: Duration = Duration::from_millis(50);

/// Pings, requests and gossip are smaller than this.
const SMALL_BYTES: usize = 1024;

/// How far small messages may run ahead of the cap, so that they do not queue behind replies.
const SMALL_CREDIT: Duration = Duration::from_secs(1);

pub(crate) struct Throttle {
    /// Zero if there is no cap.
    rate: AtomicU64,
    /// When all bytes so far will have been paid for. They may run [`BURST`] ahead of that.
    paid_until: Mutex<Instant>,
}

impl Throttle {
    pub(crate) fn new(rate: Option<u64>) -> Self {
        let rate = rate.map_or(0, |rate| rate.max(1)).into();
        Self { rate, paid_until: Mutex::new(Instant::now()) }
    }

    pub(super) fn rate(&self) -> Option<u64> {
        Some(self.rate.load(Relaxed)).filter(|&rate| rate > 0)
    }

    pub(super) fn set_rate(&self, rate: u64) {
        self.rate.store(rate.max(1), Relaxed);
    }

    /// The most bytes to move before paying.
    pub(crate) fn turn_bytes(&self) -> usize {
        self.rate().map_or(usize::MAX, |rate| ((rate / TURNS_A_SECOND) as usize).max(SMALL_BYTES))
    }

    /// Pays for `bytes` that have been moved, by waiting.
    pub(crate) async fn pay(&self, bytes: usize) {
        let Some(rate) = self.rate() else { return };
        let now = Instant::now();
        let paid_until = {
            let mut paid_until = self.paid_until.lock();
            *paid_until =
                (*paid_until).max(now) + Duration::from_secs_f64(bytes as f64 / rate as f64);
            *paid_until
        };
        let credit = BURST + if bytes < SMALL_BYTES { SMALL_CREDIT } else { Duration::ZERO };
        if paid_until > now + credit {
            sleep_until(paid_until - credit).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn seconds_for(turns: u32, bytes: usize) -> f64 {
        let (throttle, start) = (Throttle::new(Some(1_000_000)), Instant::now());
        for _ in 0..turns {
            throttle.pay(bytes).await;
        }
        start.elapsed().as_secs_f64().round()
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_take_their_time() {
        assert_eq!(seconds_for(1000, 5000).await, 5.0);
    }

    #[tokio::test(start_paused = true)]
    async fn small_messages_run_ahead_by_a_second_and_no_more() {
        assert_eq!(seconds_for(1000, 500).await, 0.0);
        assert_eq!(seconds_for(10_000, 500).await, 4.0);
    }
}
