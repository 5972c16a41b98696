//! Whose message is handled next.
//!
//! This is start-time fair queueing, on three levels. Each subnet, each host and each connection is
//! charged what its messages cost. The subnet that has been charged least goes next, within it the
//! host that has, and within that the connection. So subnets that keep asking get equal shares of the
//! work, however many connections they open and however costly their requests are.
//!
//! Waiting or idling earns no credit. What a subnet or a host has been charged outlasts its
//! connections, so reconnecting gains nothing.

use std::collections::{BTreeMap, VecDeque};

use larkspur_wire::{Host, PeerId, Subnet};

/// The most requests that wait for one peer: several times the deepest useful pipeline.
const MAX_WAITING: usize = 128;

/// The largest request, and the most bytes of requests that wait for one peer: room for four of the
/// longest that are read whole.
pub const MAX_REQUEST_BYTES: usize = 2 << 20;

/// The charges of this many closed connections are kept. To be forgotten, an address would have to
/// stay away while so many others come and go.
const MAX_DEPARTED: usize = 1024;

/// The messages of all peers. It has no lock, thread or clock of its own.
#[derive(Debug)]
pub struct Queue<T> {
    is_bounded: bool,
    hosts: BTreeMap<PeerId, Host>,
    /// Only peers with something waiting have a lane.
    lanes: BTreeMap<PeerId, Lane<T>>,
    usages: BTreeMap<Party, Usage>,
    departed: VecDeque<Turn>,
    /// What the subnet served last had been charged when its turn came. No subnet counts as less.
    floor: u64,
}

/// One peer's messages with their sizes, in the order in which they came.
#[derive(Debug)]
struct Lane<T> {
    waiting: VecDeque<(usize, T)>,
    waiting_bytes: usize,
}

/// Who is charged for a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Subnet(Subnet),
    Host(Host),
    Peer(PeerId),
}

#[derive(Debug, Default)]
struct Usage {
    /// How many connections, open or departed, are charged to it.
    connections: usize,
    /// Messages that have been taken and not charged yet.
    in_service: usize,
    charged: u64,
    /// The same as the queue's floor, for the parties on the level below.
    floor: u64,
}

/// A peer's turn. It must be handed back to [`Queue::charge`].
#[derive(Debug)]
#[must_use]
pub struct Turn {
    peer: PeerId,
    host: Host,
}

impl Turn {
    /// Whose turn it is.
    pub fn peer(&self) -> PeerId {
        self.peer
    }

    fn parties(&self) -> [Party; 3] {
        [Party::Subnet(self.host.subnet()), Party::Host(self.host), Party::Peer(self.peer)]
    }
}

impl<T> Queue<T> {
    /// A queue for requests, in which only so much may wait for each peer.
    pub fn bounded() -> Self {
        Self { is_bounded: true, ..Self::unbounded() }
    }

    /// A queue for messages that are bounded by other means, and must not be lost.
    pub fn unbounded() -> Self {
        Self {
            is_bounded: false,
            hosts: BTreeMap::new(),
            lanes: BTreeMap::new(),
            usages: BTreeMap::new(),
            departed: VecDeque::new(),
            floor: 0,
        }
    }

    /// Adds a peer that has connected from `host`.
    pub fn add(&mut self, peer: PeerId, host: Host) {
        let known = self.hosts.insert(peer, host);
        assert!(known.is_none(), "a connection is added once");
        for party in (Turn { peer, host }).parties() {
            self.usages.entry(party).or_default().connections += 1;
        }
    }

    /// Forgets a peer that has disconnected, and drops its messages.
    pub fn remove(&mut self, peer: PeerId) {
        self.lanes.remove(&peer);
        if let Some(host) = self.hosts.remove(&peer) {
            self.departed.push_back(Turn { peer, host });
        }
        if self.departed.len() > MAX_DEPARTED
            && let Some(oldest) = self.departed.pop_front()
        {
            for party in oldest.parties() {
                let usage = self.usages.get_mut(&party).expect("it has a connection");
                usage.connections -= 1;
                if usage.connections == 0 {
                    self.usages.remove(&party);
                }
            }
        }
    }

    /// Adds a message that takes `bytes` of memory. It is given back if its peer is not connected,
    /// or has too much waiting.
    pub fn push(&mut self, peer: PeerId, bytes: usize, message: T) -> Result<(), T> {
        let (count, so_far) = self.waiting(peer);
        let is_too_much = count >= MAX_WAITING || so_far + bytes > MAX_REQUEST_BYTES;
        if !self.hosts.contains_key(&peer) || (self.is_bounded && is_too_much) {
            return Err(message);
        }
        let empty = Lane { waiting: VecDeque::new(), waiting_bytes: 0 };
        let lane = self.lanes.entry(peer).or_insert(empty);
        lane.waiting_bytes += bytes;
        lane.waiting.push_back((bytes, message));
        Ok(())
    }

    /// Takes the next message of the peers that are `ready`. A server passes over those that have
    /// not read their last answers.
    pub fn pop(&mut self, mut ready: impl FnMut(PeerId) -> bool) -> Option<(Turn, T)> {
        let turns = self.lanes.keys().map(|&peer| Turn { peer, host: self.hosts[&peer] });
        let turn = turns.filter(|turn| ready(turn.peer)).min_by_key(|turn| {
            // A cost is known only afterwards, and until then nobody must take every thread.
            turn.parties().map(|party| {
                let usage = &self.usages[&party];
                (usage.in_service, usage.charged, party)
            })
        })?;
        let lane = self.lanes.get_mut(&turn.peer)?;
        let (bytes, message) = lane.waiting.pop_front()?;
        lane.waiting_bytes -= bytes;
        if lane.waiting.is_empty() {
            self.lanes.remove(&turn.peer);
        }
        self.begin(&turn);
        Some((turn, message))
    }

    /// Ends a turn at this `cost`, such as an answer's [`cost`](crate::cost). The peer's address is
    /// charged even if the peer has disconnected meanwhile.
    pub fn charge(&mut self, turn: Turn, cost: u64) {
        for party in turn.parties() {
            if let Some(usage) = self.usages.get_mut(&party) {
                usage.in_service = usage.in_service.saturating_sub(1);
                usage.charged = usage.charged.saturating_add(cost);
            }
        }
    }

    /// How many messages of `peer` wait, and their bytes.
    pub fn waiting(&self, peer: PeerId) -> (usize, usize) {
        self.lanes.get(&peer).map_or((0, 0), |lane| (lane.waiting.len(), lane.waiting_bytes))
    }

    /// Whether no message waits, not even of a peer that is not ready.
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Starts a turn. On each level, the party's charge and the level's floor both become the
    /// higher of the two, so a party that was idle has saved up nothing.
    fn begin(&mut self, turn: &Turn) {
        let mut above = None;
        for party in turn.parties() {
            let charged = self.usages[&party].charged;
            let floor = match above.replace(party) {
                Some(above) => &mut self.usages.entry(above).or_default().floor,
                None => &mut self.floor,
            };
            *floor = charged.max(*floor);
            let start = *floor;
            let usage = self.usages.entry(party).or_default();
            usage.charged = start;
            usage.in_service += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEECH: u64 = 0;
    const JOINER: u64 = 1;

    fn host(subnet: u8, host: u8) -> Host {
        Host::of([10, 0, subnet, host].into())
    }

    /// A queue for the leech and the joiner, which share an address.
    fn queue<T>() -> Queue<T> {
        let mut queue = Queue::bounded();
        [LEECH, JOINER].into_iter().for_each(|peer| queue.add(peer, host(0, 1)));
        queue
    }

    /// Serves `turns` requests, each being its own cost, while every peer in `asking` floods the
    /// queue. Returns what all the others were given, and what the joiner was.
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
            let (turn, cost) = queue.pop(&ready).unwrap();
            given[usize::from(turn.peer == JOINER)] += cost;
            queue.charge(turn, cost);
        }
        given
    }

    #[test]
    fn a_flood_of_the_costliest_requests_gets_only_an_equal_share() {
        let asking = [(LEECH, 1000), (JOINER, 10)];
        let [leech, joiner] = serve(&mut queue(), &asking, |_| true, 10_000);
        assert!(leech.abs_diff(joiner) <= 1000, "{leech} against {joiner}");
    }

    #[test]
    fn a_newcomer_waits_for_at_most_one_request_of_a_flood() {
        let mut queue = queue();
        serve(&mut queue, &[(LEECH, 1000)], |_| true, 500);
        queue.push(JOINER, 100, 10).unwrap();
        assert_eq!(serve(&mut queue, &[(LEECH, 1000)], |_| true, 2)[JOINER as usize], 10);
    }

    #[test]
    fn a_peer_that_never_reads_is_passed_over_and_earns_no_credit() {
        let (mut queue, asking) = (queue(), [(LEECH, 10), (JOINER, 10)]);
        assert_eq!(serve(&mut queue, &asking, |peer| peer != LEECH, 1000), [0, 10_000]);
        let [leech, joiner] = serve(&mut queue, &asking, |_| true, 100);
        assert!(leech.abs_diff(joiner) <= 20, "{leech} against {joiner}");
    }

    #[test]
    fn one_peer_does_not_take_every_thread_while_another_waits() {
        let mut queue = queue();
        serve(&mut queue, &[(LEECH, 1), (JOINER, 1000)], |_| true, 2);
        let taken = [(); 2].map(|()| queue.pop(|_| true).unwrap().0.peer);
        assert_eq!(taken, [LEECH, JOINER]);
    }

    #[test]
    fn what_waits_for_one_peer_is_bounded_in_count_and_in_bytes() {
        let room = |bytes| {
            let mut queue = queue();
            let room = std::iter::from_fn(|| queue.push(LEECH, bytes, ()).ok()).count();
            assert_eq!(queue.push(JOINER, bytes, ()), Ok(()));
            room
        };
        assert_eq!(room(1), MAX_WAITING);
        assert_eq!(room(MAX_REQUEST_BYTES / 2), 2);
        assert_eq!(room(MAX_REQUEST_BYTES - 1), 1);
        assert_eq!(queue().push(LEECH, MAX_REQUEST_BYTES + 1, ()), Err(()));
    }

    #[test]
    fn fifty_connections_get_one_share_against_another_subnet_or_another_host() {
        for leech_at in [|n| host(1, n), |_| host(0, 2)] {
            let (mut queue, mut asking) = (queue(), vec![(JOINER, 10)]);
            for n in 2..52 {
                queue.add(n.into(), leech_at(n));
                asking.push((n.into(), 10));
            }
            let [leeches, joiner] = serve(&mut queue, &asking, |_| true, 1000);
            assert!(leeches.abs_diff(joiner) <= 20, "{leeches} against {joiner}");
        }
    }

    #[test]
    fn a_leech_that_reconnects_for_every_request_is_still_charged() {
        let (mut queue, mut given) = (queue(), [0u64; 2]);
        for leech in 2..5000 {
            queue.add(leech, host(1, leech as u8));
            queue.push(leech, 100, 1000).unwrap();
            queue.push(JOINER, 100, 10).ok();
            let (turn, cost) = queue.pop(|_| true).unwrap();
            queue.remove(leech);
            given[usize::from(turn.peer == JOINER)] += cost;
            queue.charge(turn, cost);
        }
        assert!(given[0].abs_diff(given[1]) <= 1000, "{given:?}");
        assert!(queue.usages.len() < 2 * MAX_DEPARTED);
    }

    #[test]
    fn what_a_peer_had_waiting_is_dropped_when_it_goes() {
        let mut queue = queue();
        serve(&mut queue, &[(LEECH, 1)], |_| true, 1);
        queue.remove(LEECH);
        assert_eq!(queue.push(LEECH, 1, 1), Err(1));
        assert!(queue.is_empty());
    }
}
