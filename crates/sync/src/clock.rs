//! The engine's view of time.

use std::time::Duration;

use crate::config::LISTENING;

/// While it has work, the engine must be stepped at least this often, even if nothing has happened.
pub const TICK: Duration = Duration::from_millis(100);

/// The caller's two clocks, read at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The time since any fixed moment. It must never go back. Deadlines are measured by it.
    pub monotonic: Duration,
    /// Milliseconds since 1970. The timestamps of headers are compared with it.
    pub unix_ms: u64,
}

impl Now {
    /// The system's clocks, with the monotonic one counted from `start`.
    pub fn since(start: std::time::Instant) -> Self {
        Self { monotonic: start.elapsed(), unix_ms: Self::unix_ms() }
    }

    /// The system's wall clock.
    pub fn unix_ms() -> u64 {
        std::time::SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }
}

/// A step that came later than it was due, by more than a node listens to its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    Pause,
    /// Only the wall clock shows it. That was set forward or back, or the whole machine was suspended.
    OfWallClock,
}

/// The time for which the engine has been running.
///
/// A gap between two steps counts as two ticks at most, beyond the time for which the engine meant
/// to be idle. So when our own process is paused or starved, no deadline passes and no peer is
/// blamed.
#[derive(Debug, Default)]
pub(crate) struct Clock {
    running: Duration,
    last: Option<Now>,
    idle_time: Duration,
    gap: Option<Gap>,
}

impl Clock {
    /// Moves on to `now`, and returns how much running time has passed.
    pub(crate) fn advance(&mut self, now: Now) -> Duration {
        let last = self.last.replace(now).unwrap_or(now);
        let elapsed = now.monotonic.saturating_sub(last.monotonic);
        let by_wall_clock = Duration::from_millis(now.unix_ms.abs_diff(last.unix_ms));
        self.gap = if elapsed > self.idle_time + LISTENING {
            Some(Gap::Pause)
        } else {
            (by_wall_clock > self.idle_time + LISTENING).then_some(Gap::OfWallClock)
        };
        let passed = elapsed.min(self.idle_time + TICK * 2);
        self.running += passed;
        passed
    }

    /// The gap before the current step, if there was one.
    pub(crate) fn gap(&self) -> Option<Gap> {
        self.gap
    }

    /// Notes that the next step need not come for this long.
    pub(crate) fn set_idle_time(&mut self, idle_time: Duration) {
        self.idle_time = idle_time;
    }

    pub(crate) fn idle_time(&self) -> Duration {
        self.idle_time
    }

    pub(crate) fn now(&self) -> Duration {
        self.running
    }

    /// The caller's wall clock, as of the current step.
    pub(crate) fn unix_ms(&self) -> u64 {
        self.last.map_or(0, |last| last.unix_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_pause_counts_as_two_ticks() {
        let at = |ms| Now { monotonic: Duration::from_millis(ms), unix_ms: ms };
        let mut clock = Clock::default();
        for ms in [5_000, 5_050, 65_050] {
            clock.advance(at(ms));
        }
        assert_eq!(clock.now(), Duration::from_millis(50) + TICK * 2);
    }
}
