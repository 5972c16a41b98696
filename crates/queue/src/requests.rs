//! The requests that wait for a server's threads, and which of them is answered next.
//!
//! Most wait for as long as it takes. One that [allows `Busy`](Raw::allows_busy) could be answered by other nodes
//! too, so it waits only briefly. Those wait apart, and hold up no other request of the same peer.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use larkspur_wire::{Host, PeerId, Raw};

use crate::fair::{FairQueue, Turn};

/// What a thread serves. Blocks have one of their own: a block crosses several nodes on its way, and each is
/// asked for it just when it is busiest, applying it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// What is kept in memory.
    Blocks,
    /// What is read from the store.
    State,
}

impl Service {
    /// The service that answers `request`.
    pub fn of(request: &Raw) -> Self {
        if request.asks_for_blocks() { Self::Blocks } else { Self::State }
    }

    /// How long a request waits before it is answered `Busy`. That must outlast the answer before it, since a
    /// peer asks ahead. Going elsewhere costs the asker a round trip, and a block is needed sooner than state.
    fn max_wait(self) -> Duration {
        match self {
            Self::Blocks => Duration::from_millis(250),
            Self::State => Duration::from_millis(500),
        }
    }
}

/// A request's turn. It must be handed back to [`Requests::charge`].
#[derive(Debug)]
#[must_use]
pub struct RequestTurn {
    turn: Turn,
    allows_busy: bool,
}

impl RequestTurn {
    /// Who asked.
    pub fn peer(&self) -> PeerId {
        self.turn.peer()
    }
}

/// The requests for one [`Service`]. Times count from any fixed start.
#[derive(Debug)]
pub struct Requests<T> {
    max_wait: Duration,
    /// By whether they allow `Busy`. Each has the time at which it came.
    queues: [FairQueue<(Duration, T)>; 2],
    /// When each that allows it came, and from whom. Some have been taken since.
    arrivals: VecDeque<(Duration, PeerId)>,
    /// Whether the last that was taken allowed it. The two queues take turns.
    last_allowed_busy: bool,
    /// The peers whose first request is for the rest of an answer.
    unfinished: BTreeSet<PeerId>,
}

impl<T> Requests<T> {
    /// An empty queue for `service`.
    pub fn new(service: Service) -> Self {
        Self {
            max_wait: service.max_wait(),
            queues: [FairQueue::bounded(), FairQueue::bounded()],
            arrivals: VecDeque::new(),
            last_allowed_busy: false,
            unfinished: BTreeSet::new(),
        }
    }

    /// Adds a peer that has connected from `host`.
    pub fn add(&mut self, peer: PeerId, host: Host) {
        self.queues.iter_mut().for_each(|queue| queue.add(peer, host));
    }

    /// Forgets a peer that has disconnected, and drops its requests.
    pub fn remove(&mut self, peer: PeerId) {
        self.queues.iter_mut().for_each(|queue| queue.remove(peer));
        self.unfinished.remove(&peer);
    }

    /// Adds a request of `bytes`. One beyond its peer's share of the queue is dropped. It is not refused, because
    /// the peer would conclude that we lack the root.
    pub fn push(
        &mut self,
        peer: PeerId,
        bytes: usize,
        allows_busy: bool,
        request: T,
        now: Duration,
    ) {
        let pushed = self.queues[usize::from(allows_busy)].push(peer, bytes, (now, request));
        if pushed.is_ok() && allows_busy {
            self.arrivals.push_back((now, peer));
        }
    }

    /// Adds a request for the rest of the answer that `peer` is being sent. It waits for the peer's turn, but not for
    /// room or for its other requests, since those wait for it.
    pub fn push_unfinished(&mut self, peer: PeerId, request: T) {
        if self.queues[0].push_first(peer, (Duration::ZERO, request)) {
            self.unfinished.insert(peer);
        }
    }

    /// Takes the next request to answer. `has_room` says whether a peer may be given an answer now, by whether
    /// its request allows `Busy`.
    pub fn pop(
        &mut self,
        mut has_room: impl FnMut(PeerId, bool) -> bool,
    ) -> Option<(RequestTurn, T)> {
        for allows_busy in [!self.last_allowed_busy, self.last_allowed_busy] {
            let queue = &mut self.queues[usize::from(allows_busy)];
            let is_ready = |peer| {
                (!allows_busy && self.unfinished.remove(&peer)) || has_room(peer, allows_busy)
            };
            if let Some((turn, (_, request))) = queue.pop(is_ready) {
                self.last_allowed_busy = allows_busy;
                return Some((RequestTurn { turn, allows_busy }, request));
            }
        }
        None
    }

    /// Ends a turn at this `cost`.
    pub fn charge(&mut self, RequestTurn { turn, allows_busy }: RequestTurn, cost: u64) {
        self.queues[usize::from(allows_busy)].charge(turn, cost);
    }

    /// Takes a request that has waited too long, and must be answered `Busy`.
    pub fn poll_expired(&mut self, now: Duration) -> Option<(PeerId, T)> {
        let [_, queue] = &mut self.queues;
        if queue.is_empty() {
            self.arrivals.clear();
        }
        let is_expired = |came_at: Duration| came_at + self.max_wait <= now;
        while let Some((_, peer)) = self.arrivals.pop_front_if(|(at, _)| is_expired(*at)) {
            if let Some((_, request)) = queue.take_first_if(peer, |(at, _)| is_expired(*at)) {
                return Some((peer, request));
            }
        }
        None
    }

    /// When to call [`poll_expired`](Self::poll_expired) next.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.arrivals.front().map(|(at, _)| *at + self.max_wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;

    fn requests() -> Requests<&'static str> {
        let mut requests = Requests::new(Service::State);
        requests.add(0, Host::of([10, 0, 0, 1].into()));
        requests
    }

    #[test]
    fn only_a_request_that_allows_it_expires_and_each_at_its_own_time() {
        let (mut requests, later) = (requests(), Duration::from_millis(100));
        requests.push(0, 1, false, "range", START);
        requests.push(0, 1, true, "answered", START);
        requests.push(0, 1, true, "piece", later);
        assert_eq!(requests.pop(|_, allows_busy| allows_busy).unwrap().1, "answered");
        let wait = requests.poll_timeout().unwrap();
        assert_eq!(requests.poll_expired(wait), None);
        assert_eq!(requests.poll_timeout(), Some(later + wait));
        assert_eq!(requests.poll_expired(later + wait), Some((0, "piece")));
        assert_eq!((requests.poll_expired(100 * wait), requests.poll_timeout()), (None, None));
        assert_eq!(requests.pop(|_, _| true).unwrap().1, "range");
    }

    #[test]
    fn neither_kind_of_request_holds_up_the_other() {
        let mut requests = requests();
        (0..3).for_each(|_| requests.push(0, 1, true, "piece", START));
        (0..3).for_each(|_| requests.push(0, 1, false, "nodes", START));
        assert_eq!(requests.pop(|_, allows_busy| !allows_busy).unwrap().1, "nodes");
        let next = [(); 4].map(|()| requests.pop(|_, _| true).unwrap().1);
        assert_eq!(next, ["piece", "nodes", "piece", "nodes"]);
    }
}
