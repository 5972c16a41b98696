//! How many of a batch's calls the root source is asked for at once.
//!
//! A burst trips its rate limit, which then fails every client's calls. So a batch asks one at a time if it will
//! end in time like that, and otherwise no more than it must.

use std::time::Duration;

use crate::rpc_client::LOOKUP_TIMEOUT;

#[derive(Default)]
pub(super) struct Pace {
    rounds: u32,
    spent: Duration,
    /// The source's answers since it last failed or asked for a pause.
    answers: usize,
}

impl Pace {
    pub(super) fn note_round(&mut self, time: Duration, calls: usize, is_answered: bool) {
        self.rounds += 1;
        self.spent += time;
        self.answers = if is_answered { self.answers + calls } else { 0 };
    }

    /// How many of these `calls` go into the next round. That at most doubles, so one slow answer starts no burst.
    pub(super) fn width(&self, calls: usize, time_left: Duration) -> usize {
        // The last call may be a slow one.
        let time = time_left.saturating_sub(LOOKUP_TIMEOUT).max(time_left / 2);
        let one_by_one = self.spent / self.rounds.max(1) * calls as u32;
        (one_by_one.div_duration_f64(time).ceil() as usize).min(self.answers).max(1)
    }
}

#[test]
fn only_a_batch_that_would_be_late_asks_several_at_once() {
    for (trip_ms, rounds, width) in [(200, 9, 1), (300, 9, 2), (1_000, 9, 4), (4_000, 1, 1)] {
        let mut pace = Pace::default();
        for _ in 0..rounds {
            pace.note_round(Duration::from_millis(trip_ms), 1, true);
        }
        assert_eq!(pace.width(100, Duration::from_secs(30)), width);
    }
}
