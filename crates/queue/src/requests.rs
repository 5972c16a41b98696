//! The requests that wait for a server's threads, and which of them is answered next.
//!
//! Most wait for as long as it takes. One that [allows `Busy`](Raw::allows_busy) could be answered by other nodes
//! too, so it waits only briefly. Those wait apart, and hold up no other request of the same peer.
//! Among them, the piece that has been sent least often goes first.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_wire::{Host, PeerId, Raw};

use crate::copies::Copies;
use crate::fair::{FairQueue, Turn};

/// One piece in this many is sent in turn, however often it has been sent before. So those who ask for ever
/// new pieces cannot shut out a joiner that needs a second copy.
const IN_TURN_DIVISOR: u64 = 3;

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

#[derive(Debug)]
struct Waiting<T> {
    came_at: Duration,
    piece_start: Option<u64>,
    request: T,
}

/// The requests for one [`Service`]. Times count from any fixed start.
#[derive(Debug)]
pub struct Requests<T> {
    max_wait: Duration,
    /// By whether they allow `Busy`.
    queues: [FairQueue<Waiting<T>>; 2],
    copies: Copies,
    pieces_sent: u64,
    /// When each that allows it came, and from whom. Some have been taken since.
    arrivals: VecDeque<(Duration, PeerId)>,
    /// Whether the last that was taken allowed it. The two queues take turns.
    last_allowed_busy: bool,
}

impl<T> Requests<T> {
    /// An empty queue for `service`.
    pub fn new(service: Service) -> Self {
        Self {
            max_wait: service.max_wait(),
            queues: [FairQueue::bounded(), FairQueue::bounded()],
            copies: Copies::default(),
            pieces_sent: 0,
            arrivals: VecDeque::new(),
            last_allowed_busy: false,
        }
    }

    /// Adds a peer that has connected from `host`.
    pub fn add(&mut self, peer: PeerId, host: Host) {
        self.queues.iter_mut().for_each(|queue| queue.add(peer, host));
    }

    /// Forgets a peer that has disconnected, and drops its requests.
    pub fn remove(&mut self, peer: PeerId) {
        self.queues.iter_mut().for_each(|queue| queue.remove(peer));
    }

    /// Adds the request `raw`. One beyond its peer's share of the queue is dropped. It is not refused, because
    /// the peer would conclude that we lack the root.
    pub fn push(&mut self, peer: PeerId, raw: &Raw, request: T, now: Duration) {
        let allows_busy = raw.allows_busy();
        let waiting = Waiting { came_at: now, piece_start: raw.piece_start(), request };
        let pushed = self.queues[usize::from(allows_busy)].push(peer, raw.payload.len(), waiting);
        if pushed.is_ok() && allows_busy {
            self.arrivals.push_back((now, peer));
        }
    }

    /// Takes the next request to answer. `has_room` says whether a peer may be given an answer now, by whether
    /// its request allows `Busy`.
    pub fn pop(
        &mut self,
        mut has_room: impl FnMut(PeerId, bool) -> bool,
    ) -> Option<(RequestTurn, T)> {
        for allows_busy in [!self.last_allowed_busy, self.last_allowed_busy] {
            let has_room = |peer| has_room(peer, allows_busy);
            let next = if allows_busy && !self.pieces_sent.is_multiple_of(IN_TURN_DIVISOR) {
                self.pop_least_sent(has_room)
            } else {
                self.queues[usize::from(allows_busy)].pop(has_room)
            };
            if let Some((turn, Waiting { piece_start, request, .. })) = next {
                if let Some(start) = piece_start {
                    self.copies.add(start);
                    self.pieces_sent += 1;
                }
                self.last_allowed_busy = allows_busy;
                return Some((RequestTurn { turn, allows_busy }, request));
            }
        }
        None
    }

    fn pop_least_sent(
        &mut self,
        mut has_room: impl FnMut(PeerId) -> bool,
    ) -> Option<(Turn, Waiting<T>)> {
        let [_, queue] = &mut self.queues;
        let copies = |it: &Waiting<T>| it.piece_start.map_or(0, |start| self.copies.of(start));
        let ready = queue.firsts().filter(|(peer, _)| has_room(*peer));
        let ready = BTreeMap::from_iter(ready.map(|(peer, first)| (peer, copies(first))));
        let least = ready.values().min()?;
        queue.pop(|peer| ready.get(&peer) == Some(least))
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
            if let Some(Waiting { request, .. }) =
                queue.take_first_if(peer, |it| is_expired(it.came_at))
            {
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
    use larkspur_wire::{Encoding, Request};

    use super::*;

    const START: Duration = Duration::ZERO;

    fn requests() -> Requests<&'static str> {
        let mut requests = Requests::new(Service::State);
        requests.add(0, Host::of([10, 0, 0, 1].into()));
        requests
    }

    fn codes() -> Raw {
        Request::GetByteCodes { hashes: Vec::new(), bytes: 0 }.encode(0, Encoding::Packed)
    }

    fn tree(account: u8) -> Raw {
        let trees = vec![([account; 32].into(), [0; 32].into())];
        Request::GetTrees { trees, bytes: 0 }.encode(0, Encoding::Packed)
    }

    #[test]
    fn new_pieces_go_before_second_copies_but_cannot_shut_those_out() {
        let mut requests = requests();
        requests.add(1, Host::of([10, 0, 1, 1].into()));
        for number in 1..=9 {
            requests.push(0, &tree(0), "same", START);
            requests.push(1, &tree(number), "new", START);
        }
        let sent = [(); 9].map(|()| {
            let (turn, request) = requests.pop(|_, _| true).unwrap();
            requests.charge(turn, 1);
            request
        });
        assert_eq!(sent[..], ["same", "new", "new"].repeat(3));
        assert_eq!(requests.pop(|peer, _| peer == 0).unwrap().1, "same");
        assert_eq!(requests.pop(|peer, _| peer == 0).unwrap().1, "same");
    }

    #[test]
    fn only_a_request_that_allows_it_expires_and_each_at_its_own_time() {
        let (mut requests, later) = (requests(), Duration::from_millis(100));
        requests.push(0, &codes(), "range", START);
        requests.push(0, &tree(1), "answered", START);
        requests.push(0, &tree(1), "piece", later);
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
        (0..3).for_each(|_| requests.push(0, &tree(1), "piece", START));
        (0..3).for_each(|_| requests.push(0, &codes(), "nodes", START));
        assert_eq!(requests.pop(|_, allows_busy| !allows_busy).unwrap().1, "nodes");
        let next = [(); 4].map(|()| requests.pop(|_, _| true).unwrap().1);
        assert_eq!(next, ["piece", "nodes", "piece", "nodes"]);
    }
}
