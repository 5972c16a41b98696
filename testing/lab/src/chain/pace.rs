//! When the chain begins each block. No I/O and no clock.
//!
//! A chain that a busy machine or a large block has made late catches up, so that the run has the
//! load that its scenario says. One that was stopped does not: that means no new roots, and not a
//! burst of them when it ends.

use std::time::{Duration, Instant};

/// A chain that is further behind than this has been stopped, as by a stalled disk.
const MAX_DELAY: Duration = Duration::from_secs(5);

pub(super) struct Pace {
    interval: Duration,
    due: Instant,
    earliest: Instant,
}

impl Pace {
    pub(super) fn new(interval: Duration, first: Instant) -> Self {
        Self { interval, due: first, earliest: first }
    }

    /// When to begin the next block.
    pub(super) fn next(&self) -> Instant {
        self.due.max(self.earliest)
    }

    /// Notes that a block is begun. The chain catches up at twice its rate at most.
    pub(super) fn begin(&mut self, now: Instant, was_paused: bool) {
        if was_paused || now > self.due + MAX_DELAY {
            self.due = now;
        }
        self.due += self.interval;
        self.earliest = now + self.interval / 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_chain_catches_up_and_a_paused_one_does_not() {
        let starts_ms = |was_paused| {
            let (first, second) = (Instant::now(), Duration::from_secs(1));
            let mut pace = Pace::new(second, first);
            pace.begin(first + second, was_paused);
            [(); 3].map(|()| {
                let next = pace.next();
                pace.begin(next, false);
                (next - first).as_millis()
            })
        };
        assert_eq!(starts_ms(false), [1_500, 2_000, 3_000]);
        assert_eq!(starts_ms(true), [2_000, 3_000, 4_000]);
    }
}
