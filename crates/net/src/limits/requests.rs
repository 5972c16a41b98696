//! How much of our downlink a peer's requests may take.
//!
//! A peer earns the bytes of its requests by taking our answers. Requests that are not earned share one
//! small cap, and their connection is not read until they are paid for. A node that is itself waiting for
//! late blocks treats all requests so, since a peer can always ask for enough to earn its flood.

use super::cap::Meter;

/// The bytes a second for all requests that are not earned: a twentieth of a link of 20 Mbit/s.
pub(crate) const UNEARNED_RATE: u64 = 128_000;

/// Each byte that we send earns this many. A heal's requests are usually a third as large as its answers.
const EARNED_PER_BYTE: u64 = 2;

/// What a new connection has, for the top of a heal, where requests are larger than answers.
const FIRST_BYTES: u64 = 128 << 10;

/// What can be saved up: as much as may wait to be served.
const MAX_SAVED_BYTES: u64 = 2 << 20;

/// What one connection may still send in requests without waiting.
pub(crate) struct RequestAllowance {
    unearned: Meter,
    saved_bytes: u64,
    /// How much had been sent to the peer at its last request.
    sent_bytes: u64,
}

impl RequestAllowance {
    pub(crate) fn new(unearned: Meter) -> Self {
        Self { unearned, saved_bytes: FIRST_BYTES, sent_bytes: 0 }
    }

    /// Pays for a request of `bytes` from a peer that has been sent `sent_bytes` in all, if need be by
    /// waiting. Its savings do not count while we `need_downlink` ourselves.
    pub(crate) async fn pay(&mut self, bytes: usize, sent_bytes: u64, need_downlink: bool) {
        let earned = (sent_bytes - self.sent_bytes) * EARNED_PER_BYTE;
        self.sent_bytes = sent_bytes;
        self.saved_bytes = (self.saved_bytes + earned).min(MAX_SAVED_BYTES);
        let covered = if need_downlink { 0 } else { self.saved_bytes.min(bytes as u64) };
        self.saved_bytes -= covered;
        self.unearned.pay(bytes - covered as usize).await;
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Host;
    use tokio::time::Instant;

    use super::*;
    use crate::limits::Cap;

    /// The seconds that 10 MB of requests take, if each has an answer of `answer_bytes`.
    async fn seconds(answer_bytes: u64, need_downlink: bool) -> u64 {
        let meter = Cap::new(Some(UNEARNED_RATE)).meter(Host::of([10, 0, 0, 1].into()));
        let (mut allowance, start) = (RequestAllowance::new(meter), Instant::now());
        for answers in 0..1000 {
            allowance.pay(10_000, answers * answer_bytes, need_downlink).await;
        }
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn requests_wait_only_if_their_answers_are_small_or_we_need_the_downlink() {
        assert_eq!(seconds(5000, false).await, 0);
        assert_eq!(seconds(0, false).await, 77);
        assert_eq!(seconds(5000, true).await, 78);
    }
}
