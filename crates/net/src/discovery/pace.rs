//! When discovery may visit a node: in a burst when the peer manager begins to want peers, then ever more
//! slowly while nothing new turns up, and once a minute when it wants none.

use std::time::Duration;

/// The shortest pause between visits once the burst is spent.
pub(super) const SHORTEST_PAUSE: Duration = Duration::from_millis(250);

/// The longest pause while the peer manager wants peers.
const SEARCHING_PAUSE: Duration = Duration::from_secs(4);

/// The pause while it wants none.
const RESTING_PAUSE: Duration = Duration::from_secs(60);

/// Our neighbours are the ones who keep our record. We call on them again after pauses that double
/// up to this, because nodes that start together miss each other at first.
const NEIGHBOURS_PAUSE: Duration = Duration::from_secs(600);

/// All times count from the start of discovery.
#[derive(Default)]
pub(super) struct Pace {
    /// How many more nodes may be explored without a pause.
    pub(super) burst: usize,
    appetite: usize,
    pause: Duration,
    last_visit: Duration,
    last_neighbours: Duration,
}

impl Pace {
    /// Takes note of how many peers the peer manager wants.
    pub(super) fn set_appetite(&mut self, appetite: usize) {
        if appetite > self.appetite {
            self.burst = appetite;
            self.quicken();
        }
        self.appetite = appetite;
    }

    /// A new node has turned up, so there may be more.
    pub(super) fn quicken(&mut self) {
        self.pause = SHORTEST_PAUSE;
    }

    /// Whether it is time to visit some node. If so, the visit counts as made.
    pub(super) fn take_visit(&mut self, now: Duration) -> bool {
        let pause = if self.appetite > 0 { self.pause } else { RESTING_PAUSE };
        let is_time = now >= self.last_visit + pause;
        if is_time {
            (self.last_visit, self.pause) = (now, (2 * self.pause).min(SEARCHING_PAUSE));
        }
        is_time
    }

    /// The same, for a round of our neighbours.
    pub(super) fn take_neighbours(&mut self, now: Duration) -> bool {
        let pause = self.last_neighbours.clamp(SHORTEST_PAUSE, NEIGHBOURS_PAUSE);
        let is_time = now >= self.last_neighbours + pause;
        if is_time {
            self.last_neighbours = now;
        }
        is_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The visits and the rounds of neighbours in the second hour.
    fn steady_state(appetite: usize) -> (usize, usize) {
        let mut pace = Pace::default();
        pace.set_appetite(appetite);
        let ticks = (0..2 * 14_400).map(|tick| SHORTEST_PAUSE * tick);
        let taken = ticks.map(|now| (pace.take_visit(now), pace.take_neighbours(now)));
        let hour: Vec<_> = taken.collect::<Vec<_>>().split_off(14_400);
        (hour.iter().filter(|it| it.0).count(), hour.iter().filter(|it| it.1).count())
    }

    #[test]
    fn discovery_slows_down_and_never_stops() {
        assert_eq!(steady_state(50), (900, 6));
        assert_eq!(steady_state(0), (60, 6));
    }

    #[test]
    fn getting_hungry_brings_one_burst() {
        let mut pace = Pace::default();
        pace.set_appetite(50);
        assert_eq!(std::mem::take(&mut pace.burst), 50);
        pace.set_appetite(50);
        assert_eq!(pace.burst, 0);
    }
}
