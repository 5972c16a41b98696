//! How long a job has waited for the disk.
//!
//! Only time in which the process ran is counted. A job that was under way when the process was
//! paused looks very old on waking, and that says nothing about the disk. Nor does a wait for a core.

use std::time::Duration;

use parking_lot::Mutex;

use super::own_delay::SLOW;

/// The engine steps at least once a second. If it has taken much longer, the process did not run.
const MAX_STEP: Duration = Duration::from_millis(1_500);

/// Times one job after another.
#[derive(Default)]
pub(super) struct Stopwatch(Mutex<Option<Times>>);

#[derive(Clone, Copy, Default)]
struct Times {
    elapsed: Duration,
    /// What that was when the job last ended a step.
    step_began: Duration,
    /// How long the store's threads have waited for a core since then, once the job was slow.
    cpu_wait: Duration,
    /// The last reading of their whole wait.
    cpu_wait_reading: Option<Duration>,
    /// The last count of their reads.
    reads: Option<u64>,
}

impl Stopwatch {
    pub(super) fn time<T>(&self, job: impl FnOnce() -> T) -> T {
        *self.0.lock() = Some(Times::default());
        let outcome = job();
        *self.0.lock() = None;
        outcome
    }

    /// Another thread calls this regularly, with the time since it last did. `read_cpu_wait` is costly,
    /// and is called only while a job is slow.
    pub(super) fn advance(&self, step: Duration, read_cpu_wait: impl FnOnce() -> Duration) {
        let Some(times) = &mut *self.0.lock() else { return };
        times.elapsed += step.min(MAX_STEP);
        if times.elapsed >= SLOW {
            let reading = read_cpu_wait();
            let last = times.cpu_wait_reading.replace(reading);
            times.cpu_wait += reading.saturating_sub(last.unwrap_or(reading));
        }
    }

    /// Notes that a job of many steps has ended one, and so is not stalled.
    pub(super) fn on_step(&self) {
        if let Some(times) = &mut *self.0.lock() {
            times.step_began = times.elapsed;
            times.cpu_wait = Duration::ZERO;
        }
    }

    /// Takes each read that has ended for a step. A job that reads from a slow disk is not stalled either.
    /// `count_reads` is costly, and is called only while a job is slow.
    pub(super) fn watch_reads(&self, count_reads: impl FnOnce() -> u64) {
        let has_read = self.0.lock().as_mut().is_some_and(|times| {
            let reads = (times.elapsed >= SLOW).then(count_reads);
            std::mem::replace(&mut times.reads, reads).is_some_and(|last| Some(last) < reads)
        });
        if has_read {
            self.on_step();
        }
    }

    /// The age of the job that is under way, or zero.
    pub(super) fn elapsed(&self) -> Duration {
        self.0.lock().unwrap_or_default().elapsed
    }

    /// The same for its present step, less the time that it has waited for a core.
    pub(super) fn stalled(&self) -> Duration {
        let times = self.0.lock().unwrap_or_default();
        times.elapsed.saturating_sub(times.step_began + times.cpu_wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_ages_while_the_process_runs_and_not_while_it_is_paused() {
        let (watch, second) = (Stopwatch::default(), Duration::from_secs(1));
        watch.advance(second, Duration::default);
        watch.time(|| {
            (0..5).for_each(|_| watch.advance(second, Duration::default));
            assert_eq!(watch.elapsed(), 5 * second);
            watch.advance(600 * second, Duration::default);
            assert!(watch.elapsed() < 7 * second);
        });
        assert_eq!(watch.elapsed(), Duration::ZERO);
    }

    #[test]
    fn a_job_is_stalled_only_since_its_last_read() {
        let (watch, second) = (Stopwatch::default(), Duration::from_secs(1));
        watch.time(|| {
            for step in 1..=20 {
                watch.advance(second, Duration::default);
                watch.watch_reads(|| step.min(15));
            }
            assert_eq!(watch.stalled(), 5 * second);
        });
    }

    #[test]
    fn a_job_is_not_stalled_while_it_waits_for_a_core() {
        let (watch, second) = (Stopwatch::default(), Duration::from_secs(1));
        watch.time(|| {
            for step in 0..20 {
                watch.advance(second, || (100 + step.min(12)) * second);
            }
            assert_eq!((watch.elapsed(), watch.stalled()), (20 * second, 8 * second));
            watch.on_step();
            watch.advance(second, || 112 * second);
            assert_eq!((watch.elapsed(), watch.stalled()), (21 * second, second));
        });
    }
}
