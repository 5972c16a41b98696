//! Whose request is served next.
//!
//! This is start-time fair queueing. Each peer is charged what its answers cost, and the one that
//! has been charged least goes next, so peers that keep asking get equal shares of the work however
//! many or costly their requests are. Waiting or idling earns no credit. A peer that does not read
//! its answers is passed over, and what it can make us hold is bounded.

use std::collections::{BTreeMap, VecDeque};

/// The most requests that wait for one peer: several times the deepest useful pipeline.
const MAX_WAITING: usize = 128;

/// The most bytes of requests that wait for one peer: room for four of the longest that are read
/// whole.
const MAX_WAITING_BYTES: usize = 2 << 20;

/// The requests of all peers. It has no lock, thread or clock of its own.
#[derive(Debug)]
pub struct Queue<T> {
    lanes: BTreeMap<u64, Lane<T>>,
    /// What the peer served last had been charged when its turn came. Nobody counts as less.
    floor: u64,
}

/// One peer's requests, in the order in which they came.
#[derive(Debug)]
struct Lane<T> {
    waiting: VecDeque<(usize, T)>,
    waiting_bytes: usize,
    /// Requests that have been taken and not charged yet.
    in_service: usize,
    charged: u64,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { lanes: BTreeMap::new(), floor: 0 }
    }
}

impl<T> Queue<T> {
    /// Adds a request that takes `bytes` of memory, or gives it back if its peer has too much
    /// waiting.
    pub fn push(&mut self, peer: u64, bytes: usize, request: T) -> Result<(), T> {
        let lane = self.lanes.entry(peer).or_insert(Lane {
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            in_service: 0,
            charged: self.floor,
        });
        if lane.waiting.len() >= MAX_WAITING || lane.waiting_bytes + bytes > MAX_WAITING_BYTES {
            return Err(request);
        }
        lane.waiting_bytes += bytes;
        lane.waiting.push_back((bytes, request));
        Ok(())
    }

    /// Takes the next request of the peers that are `ready` for another answer, having read their
    /// last ones. Each request taken must be [charged](Self::charge).
    pub fn pop(&mut self, mut ready: impl FnMut(u64) -> bool) -> Option<(u64, T)> {
        let (&peer, lane) = self
            .lanes
            .iter_mut()
            .filter(|(peer, lane)| !lane.waiting.is_empty() && ready(**peer))
            // A cost is known only afterwards, and until then one peer must not take every thread.
            .min_by_key(|(_, lane)| (lane.in_service, lane.charged))?;
        let (bytes, request) = lane.waiting.pop_front()?;
        lane.waiting_bytes -= bytes;
        lane.in_service += 1;
        self.floor = self.floor.max(lane.charged);
        lane.charged = self.floor;
        Some((peer, request))
    }

    /// Ends the service of a request of `peer`, at this [`cost`](crate::cost).
    pub fn charge(&mut self, peer: u64, cost: u64) {
        if let Some(lane) = self.lanes.get_mut(&peer) {
            lane.in_service = lane.in_service.saturating_sub(1);
            lane.charged = lane.charged.saturating_add(cost);
        }
    }

    /// Forgets a peer that has gone, and drops its requests.
    pub fn remove(&mut self, peer: u64) {
        self.lanes.remove(&peer);
    }

    /// Whether no request waits, not even of a peer that is not ready.
    pub fn is_empty(&self) -> bool {
        self.lanes.values().all(|lane| lane.waiting.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEECH: u64 = 0;
    const JOINER: u64 = 1;

    /// Serves `turns` requests, each being its own cost, while every peer in `asking` floods the
    /// queue. Returns what each peer was given.
    fn serve(
        queue: &mut Queue<u64>,
        asking: &[(u64, u64)],
        ready: impl Fn(u64) -> bool,
        turns: usize,
    ) -> [u64; 2] {
        let mut given = [0; 2];
        for _ in 0..turns {
            for &(peer, cost) in asking {
                while queue.push(peer, 100, cost).is_ok() {}
            }
            let (peer, cost) = queue.pop(&ready).unwrap();
            queue.charge(peer, cost);
            given[peer as usize] += cost;
        }
        given
    }

    #[test]
    fn a_flood_of_the_costliest_requests_gets_only_an_equal_share() {
        let asking = [(LEECH, 1000), (JOINER, 10)];
        let [leech, joiner] = serve(&mut Queue::default(), &asking, |_| true, 10_000);
        assert!(leech.abs_diff(joiner) <= 1000, "{leech} against {joiner}");
    }

    #[test]
    fn a_newcomer_waits_for_at_most_one_request_of_a_flood() {
        let mut queue = Queue::default();
        serve(&mut queue, &[(LEECH, 1000)], |_| true, 500);
        queue.push(JOINER, 100, 10).unwrap();
        assert_eq!(serve(&mut queue, &[(LEECH, 1000)], |_| true, 2)[JOINER as usize], 10);
    }

    #[test]
    fn a_peer_that_never_reads_is_passed_over_and_earns_no_credit() {
        let (mut queue, asking) = (Queue::default(), [(LEECH, 10), (JOINER, 10)]);
        assert_eq!(serve(&mut queue, &asking, |peer| peer != LEECH, 1000), [0, 10_000]);
        let [leech, joiner] = serve(&mut queue, &asking, |_| true, 100);
        assert!(leech.abs_diff(joiner) <= 20, "{leech} against {joiner}");
    }

    #[test]
    fn one_peer_does_not_take_every_thread_while_another_waits() {
        let mut queue = Queue::default();
        serve(&mut queue, &[(LEECH, 1), (JOINER, 1000)], |_| true, 2);
        let taken = [(); 2].map(|()| queue.pop(|_| true).unwrap().0);
        assert_eq!(taken, [LEECH, JOINER]);
    }

    #[test]
    fn what_waits_for_one_peer_is_bounded_in_count_and_in_bytes() {
        let room = |bytes| {
            let mut queue = Queue::default();
            let room = std::iter::from_fn(|| queue.push(LEECH, bytes, ()).ok()).count();
            assert_eq!(queue.push(JOINER, bytes, ()), Ok(()));
            room
        };
        assert_eq!(room(1), MAX_WAITING);
        assert_eq!(room(MAX_WAITING_BYTES / 2), 2);
        assert_eq!(room(MAX_WAITING_BYTES - 1), 1);
        assert_eq!(Queue::default().push(LEECH, MAX_WAITING_BYTES + 1, ()), Err(()));
    }

    #[test]
    fn a_peer_that_has_gone_leaves_nothing_behind() {
        let mut queue = Queue::default();
        serve(&mut queue, &[(LEECH, 1)], |_| true, 1);
        queue.pop(|_| true).unwrap();
        queue.remove(LEECH);
        queue.charge(LEECH, 1);
        assert!(queue.is_empty() && queue.lanes.is_empty());
    }
}
