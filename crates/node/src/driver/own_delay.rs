//! The time in which peers sent nothing because our own store kept the sync waiting.
//!
//! A node that takes long to apply blocks, or to read what it is to heal, asks for nothing meanwhile. That is no fault of its peers.

use std::time::Duration;

use larkspur_sync::Report;

/// A job, or a pause in the replies, that is shorter than this is no sign of anything.
pub(super) const SLOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct OwnDelay {
    /// Since the last useful reply.
    recent: Duration,
    /// In all, as far as the engine has not counted it as held back.
    pub total: Duration,
    last_served_ago: Duration,
    last_held_back: Duration,
}

impl OwnDelay {
    pub(super) fn observe(&mut self, report: &Report, waits_for_store: bool) {
        match report.served_ago.checked_sub(self.last_served_ago) {
            None => self.recent = Duration::ZERO,
            Some(step) if waits_for_store && report.served_ago > SLOW => {
                self.recent += step;
                if report.held_back == self.last_held_back {
                    self.total += step;
                }
            }
            Some(_) => {}
        }
        self.last_served_ago = report.served_ago;
        self.last_held_back = report.held_back;
    }

    /// For how long peers have sent nothing of use, though they could have been asked.
    pub(super) fn unserved(&self, report: &Report) -> Duration {
        report.served_ago.saturating_sub(self.recent)
    }
}

#[test]
fn peers_are_blamed_only_for_the_silence_in_which_the_store_was_idle() {
    let mut delay = OwnDelay::default();
    let mut report = Report::default();
    for second in 1..=30 {
        report.served_ago = Duration::from_secs(second);
        delay.observe(&report, second <= 24);
    }
    assert_eq!([delay.unserved(&report), delay.total].map(|time| time.as_secs()), [7, 23]);
    for second in [0, 6] {
        report.served_ago = Duration::from_secs(second);
        delay.observe(&report, false);
    }
    assert_eq!(delay.unserved(&report).as_secs(), 6);
}
