//! When discovery may query nodes: in a burst when the peer manager begins to want peers, then ever
//! more slowly while nothing new turns up, and once a minute when it wants none.

use std::time::Duration;

use crate::hub::SEARCHING_TICK;

/// The longest pause while the peer manager wants peers.
const SEARCHING_PAUSE: Duration = Duration::from_secs(4);

/// The pause while it wants none.
const RESTING_PAUSE: Duration = Duration::from_secs(60);

/// Our neighbours, the nodes whose ids are nearest to ours, are the ones that list our record. We
/// query them again after pauses that double up to this, because nodes that start together miss
/// each other at first.
const NEIGHBOURS_PAUSE: Duration = Duration::from_secs(600);

/// A joiner's burst may have this many queries, however few peers it wants. In a network of 10,000 it takes about
/// so many to find the first subnets in our order, if no bootnode names them and most of those that we ask are bad.
const JOINER_BURST: usize = 600;

pub(super) struct Schedule {
    started: Duration,
    /// How many more nodes may be queried without a pause.
    burst: usize,
    wanted_nodes: usize,
    pause: Duration,
    last_random_query: Duration,
    last_neighbour_refresh: Duration,
}

impl Schedule {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            started: now,
            burst: 0,
            wanted_nodes: 0,
            pause: SEARCHING_TICK,
            last_random_query: now,
            last_neighbour_refresh: now,
        }
    }

    /// Takes note of how many peers the peer manager wants.
    pub(super) fn set_wanted_nodes(&mut self, wanted_nodes: usize, is_joiner: bool) {
        if wanted_nodes > self.wanted_nodes {
            self.burst = if is_joiner { JOINER_BURST } else { wanted_nodes };
            self.pause = SEARCHING_TICK;
        }
        self.wanted_nodes = wanted_nodes;
    }

    /// A new node has turned up, so there may be more.
    pub(super) fn on_new_node(&mut self) {
        self.pause = SEARCHING_TICK;
    }

    pub(super) fn allow_burst(&mut self, queries: usize) {
        self.burst = self.burst.max(queries);
    }

    /// Calls `next` if the burst is not spent, and counts what it returns as one query.
    pub(super) fn take_from_burst<T>(&mut self, next: impl FnOnce() -> Option<T>) -> Option<T> {
        if self.burst == 0 {
            return None;
        }
        let query = next()?;
        self.burst -= 1;
        Some(query)
    }

    /// Whether it is time to query a random node. If so, the query counts as made.
    pub(super) fn take_random_query(&mut self, now: Duration) -> bool {
        let pause = if self.wanted_nodes > 0 { self.pause } else { RESTING_PAUSE };
        let is_time = now >= self.last_random_query + pause;
        if is_time {
            self.last_random_query = now;
            self.pause = (2 * self.pause).min(SEARCHING_PAUSE);
        }
        is_time
    }

    /// Whether it is time to query our neighbours again. If so, that counts as done.
    pub(super) fn take_neighbour_refresh(&mut self, now: Duration) -> bool {
        let last = self.last_neighbour_refresh;
        let is_time = now >= last + (last - self.started).clamp(SEARCHING_TICK, NEIGHBOURS_PAUSE);
        if is_time {
            self.last_neighbour_refresh = now;
        }
        is_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The random queries and the refreshes of neighbours in the second hour.
    fn steady_state(wanted_nodes: usize) -> (usize, usize) {
        let mut schedule = Schedule::new(Duration::ZERO);
        schedule.set_wanted_nodes(wanted_nodes, false);
        let ticks = (0..2 * 14_400).map(|tick| SEARCHING_TICK * tick);
        let taken = ticks
            .map(|now| (schedule.take_random_query(now), schedule.take_neighbour_refresh(now)));
        let hour: Vec<_> = taken.collect::<Vec<_>>().split_off(14_400);
        (hour.iter().filter(|it| it.0).count(), hour.iter().filter(|it| it.1).count())
    }

    #[test]
    fn discovery_slows_down_and_never_stops() {
        assert_eq!(steady_state(50), (900, 6));
        assert_eq!(steady_state(0), (60, 6));
    }

    #[test]
    fn beginning_to_want_peers_brings_one_burst() {
        let mut schedule = Schedule::new(Duration::ZERO);
        for expected in [50, 0] {
            schedule.set_wanted_nodes(50, false);
            assert_eq!(
                std::iter::from_fn(|| schedule.take_from_burst(|| Some(()))).count(),
                expected
            );
        }
    }
}
