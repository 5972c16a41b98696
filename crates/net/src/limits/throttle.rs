//! A cap on the bytes a second that several connections read.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A connection moves this share of a second's bytes at a turn, so that many take turns often.
const TURNS_A_SECOND: u64 = 200;

/// However low the cap is, a turn has room for a ping, a request or some gossip.
const MIN_TURN_BYTES: usize = 1024;

/// Unused time is saved up to this much, which makes up for timers that fire late.
const BURST: Duration = Duration::from_millis(50);

pub(crate) struct Throttle {
    rate: Option<u64>,
    /// When all bytes so far will have been paid for. They may run [`BURST`] ahead of that.
    paid_until: Mutex<Instant>,
}

impl Throttle {
    pub(crate) fn new(rate: Option<u64>) -> Self {
        let rate = rate.map(|rate| rate.max(1));
        Self { rate, paid_until: Mutex::new(Instant::now()) }
    }

    pub(super) fn rate(&self) -> Option<u64> {
        self.rate
    }

    /// The most bytes to move before paying.
    pub(crate) fn turn_bytes(&self) -> usize {
        self.rate()
            .map_or(usize::MAX, |rate| ((rate / TURNS_A_SECOND) as usize).max(MIN_TURN_BYTES))
    }

    /// Pays for `bytes` that have been moved, by waiting.
    pub(crate) async fn pay(&self, bytes: usize) {
        let Some(rate) = self.rate() else { return };
        let (now, cost) = (Instant::now(), Duration::from_secs_f64(bytes as f64 / rate as f64));
        let paid_until = {
            let mut paid_until = self.paid_until.lock();
            *paid_until = (*paid_until).max(now) + cost;
            *paid_until
        };
        if paid_until > now + BURST {
            let refund = Refund { throttle: self, cost };
            sleep_until(paid_until - BURST).await;
            std::mem::forget(refund);
        }
    }
}

/// Gives back the time of a connection that ends while it waits. Otherwise connections that come and go
/// could run up a debt without limit, and those who stay would have to wait it off.
struct Refund<'a> {
    throttle: &'a Throttle,
    cost: Duration,
}

impl Drop for Refund<'_> {
    fn drop(&mut self) {
        *self.throttle.paid_until.lock() -= self.cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bytes_take_their_time() {
        let (throttle, start) = (Throttle::new(Some(1_000_000)), Instant::now());
        for _ in 0..1000 {
            throttle.pay(5000).await;
        }
        assert_eq!(start.elapsed().as_secs_f64().round(), 5.0);
    }
}
