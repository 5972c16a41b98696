//! Whether a backend that is far behind may give an answer whose probe another backend has passed.
//!
//! Its denial looks like a true one. But polls for the head are dealt out to the same backends, and their answers show
//! where each stands. So once a poll has met such a backend, the polls carry a probe, to see whether that notices it.

use std::time::{Duration, Instant};

use crate::source_client::FETCHED_FOR_DENIAL;

/// A backend counts as gone once no poll has met it for this long. That is 50 polls on mainnet.
const KEPT_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(in crate::driver) struct Lag {
    /// By how many blocks polls were late, and when. Each is later and less late than the one before.
    late_polls: Vec<(u64, Instant)>,
    /// Whether a probe has ever passed beside an answer that was far behind.
    splits_batches: bool,
    pub(super) refuses_batches: bool,
}

impl Lag {
    pub(super) fn wants_probe(&self, now: Instant) -> bool {
        !self.splits_batches && self.blocks(now).is_some()
    }

    /// Notes a poll whose answer was so many `blocks` behind our head.
    pub(super) fn note_poll(&mut self, blocks: u64, has_probe_passed: bool, now: Instant) {
        // Our own headers show all that a nearer backend lacks.
        if blocks > FETCHED_FOR_DENIAL {
            self.splits_batches |= has_probe_passed;
            self.late_polls.retain(|&(more, at)| more > blocks && now - at < KEPT_TIME);
            self.late_polls.push((blocks, now));
        }
    }

    /// See [`Backend::hidden_lag`](crate::Backend::hidden_lag).
    pub(in crate::driver) fn hidden(&self, now: Instant) -> Option<u64> {
        self.blocks(now).filter(|_| self.splits_batches || self.refuses_batches)
    }

    fn blocks(&self, now: Instant) -> Option<u64> {
        self.late_polls.iter().find(|(_, at)| now - *at < KEPT_TIME).map(|(blocks, _)| *blocks)
    }
}

#[test]
fn a_backend_counts_until_it_has_caught_up_or_gone() {
    let start = Instant::now();
    let after = |seconds| start + Duration::from_secs(seconds);
    let mut lag = Lag::default();
    lag.note_poll(900, false, start);
    assert_eq!(lag.hidden(start), None);
    lag.note_poll(500, true, after(30));
    lag.note_poll(1, true, after(50));
    assert_eq!([50, 70, 100].map(|it| lag.hidden(after(it))), [Some(900), Some(500), None]);
}
