//! How long a job has waited for the disk.
//!
//! Only time in which the process ran is counted. A job that was under way when the process was
//! paused looks very old on waking, and that says nothing about the disk.

use std::time::Duration;

use parking_lot::Mutex;

/// The engine steps at least once a second. If it has taken much longer, the process did not run.
const MAX_STEP: Duration = Duration::from_millis(1_500);

/// Times one job after another.
#[derive(Default)]
pub(super) struct Stopwatch(Mutex<Option<Duration>>);

impl Stopwatch {
    pub(super) fn time<T>(&self, job: impl FnOnce() -> T) -> T {
        *self.0.lock() = Some(Duration::ZERO);
        let outcome = job();
        *self.0.lock() = None;
        outcome
    }

    /// Another thread calls this regularly, with the time since it last did.
    pub(super) fn advance(&self, step: Duration) {
        if let Some(elapsed) = &mut *self.0.lock() {
            *elapsed += step.min(MAX_STEP);
        }
    }

    /// The age of the job that is under way, or zero.
    pub(super) fn elapsed(&self) -> Duration {
        self.0.lock().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_ages_while_the_process_runs_and_not_while_it_is_paused() {
        let (watch, second) = (Stopwatch::default(), Duration::from_secs(1));
        watch.advance(second);
        watch.time(|| {
            (0..5).for_each(|_| watch.advance(second));
            assert_eq!(watch.elapsed(), 5 * second);
            watch.advance(600 * second);
            assert!(watch.elapsed() < 7 * second);
        });
        assert_eq!(watch.elapsed(), Duration::ZERO);
    }
}
