//! Whose message is handled next.
//!
//! This is start-time fair queueing, on three levels. Each subnet, each host and each connection is
//! charged what its messages cost. The subnet that has been charged least goes next, within it the
//! host that has, and within that the connection. So subnets that keep asking get equal shares of the
//! work, however many connections they open and however costly their requests are.
//!
//! Waiting or idling earns no credit. What a subnet or a host has been charged outlasts its
//! connections, so reconnecting gains nothing.
//!
//! Each level is kept in order, so a turn takes logarithmic time, plus a step for each peer passed over.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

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
pub struct FairQueue<T> {
    is_bounded: bool,
    hosts: BTreeMap<PeerId, Host>,
    /// Only peers with something waiting have a lane.
    lanes: BTreeMap<PeerId, Lane<T>>,
    accounts: HashMap<Party, Account>,
    departed: VecDeque<Turn>,
    subnets: Level,
}

/// One peer's messages with their sizes, in the order in which they came.
#[derive(Debug)]
struct Lane<T> {
    waiting: VecDeque<(usize, T)>,
    waiting_bytes: usize,
}

/// Who is charged for a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Party {
    Subnet(Subnet),
    Host(Host),
    Peer(PeerId),
}

#[derive(Debug, Default)]
struct Account {
    /// How many connections, open or departed, are charged to it.
    connections: usize,
    usage: Usage,
    below: Level,
}

/// The party with the least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Usage {
    /// Messages that have been taken and not charged yet. A cost is known only afterwards, and until
    /// then nobody must take every thread.
    in_service: usize,
    charged: u64,
}

/// All subnets, the hosts of one subnet, or the connections of one host.
#[derive(Debug, Default)]
struct Level {
    /// Those that have a message waiting, in the order in which they are served.
    waiting: BTreeSet<(Usage, Party)>,
    /// What the party served last had been charged when its turn came. None counts as less.
    floor: u64,
}

/// A peer's turn. It must be handed back to [`FairQueue::charge`].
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

impl<T> FairQueue<T> {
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
            accounts: HashMap::new(),
            departed: VecDeque::new(),
            subnets: Level::default(),
        }
    }

    /// Adds a peer that has connected from `host`.
    pub fn add(&mut self, peer: PeerId, host: Host) {
        let known = self.hosts.insert(peer, host);
        assert!(known.is_none(), "a connection is added once");
        for party in (Turn { peer, host }).parties() {
            self.accounts.entry(party).or_default().connections += 1;
        }
    }

    /// Forgets a peer that has disconnected, and drops its messages.
    pub fn remove(&mut self, peer: PeerId) {
        self.withdraw(peer, 0);
        if let Some(host) = self.hosts.remove(&peer) {
            self.departed.push_back(Turn { peer, host });
        }
        if self.departed.len() > MAX_DEPARTED
            && let Some(oldest) = self.departed.pop_front()
        {
            for party in oldest.parties() {
                let account = self.accounts.get_mut(&party).expect("it has a connection");
                account.connections -= 1;
                if account.connections == 0 {
                    self.accounts.remove(&party);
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
        if count == 0 {
            self.update(&Turn { peer, host: self.hosts[&peer] }, |_, _| {});
        }
        Ok(())
    }

    /// Adds a message before all others of `peer`, however many those are. Returns whether the peer is connected.
    pub(crate) fn push_first(&mut self, peer: PeerId, message: T) -> bool {
        let Some(lane) = self.lanes.get_mut(&peer) else {
            return self.push(peer, 0, message).is_ok();
        };
        lane.waiting.push_front((0, message));
        true
    }

    /// Takes the next message of the peers that are `ready`. A server passes over those that have
    /// not read their last answers.
    pub fn pop(&mut self, mut ready: impl FnMut(PeerId) -> bool) -> Option<(Turn, T)> {
        let peer = self.first_ready(&self.subnets, &mut ready)?;
        let turn = Turn { peer, host: self.hosts[&peer] };
        let message = self.take_from_lane(peer, |_| true)?;
        // A party that was idle has saved up nothing.
        self.update(&turn, |usage, floor| {
            *floor = usage.charged.max(*floor);
            usage.charged = *floor;
            usage.in_service += 1;
        });
        Some((turn, message))
    }

    /// How far `peer`, its host or its subnet is ahead of the last turn that its level gave in order.
    pub(crate) fn lead(&self, peer: PeerId) -> u64 {
        let mut level = &self.subnets;
        let mut lead = 0;
        for party in (Turn { peer, host: self.hosts[&peer] }).parties() {
            let account = &self.accounts[&party];
            lead = lead.max(account.usage.charged.saturating_sub(level.floor));
            level = &account.below;
        }
        lead
    }

    /// The peers that have a message waiting.
    pub(crate) fn waiting_peers(&self) -> impl Iterator<Item = PeerId> {
        self.lanes.keys().copied()
    }

    /// Takes the next message of `peer` before its turn. It is charged as usual, so the others make up for it
    /// afterwards.
    pub(crate) fn pop_early(&mut self, peer: PeerId) -> Option<(Turn, T)> {
        let turn = Turn { peer, host: *self.hosts.get(&peer)? };
        let message = self.take_from_lane(peer, |_| true)?;
        self.update(&turn, |usage, floor| {
            usage.charged = usage.charged.max(*floor);
            usage.in_service += 1;
        });
        Some((turn, message))
    }

    /// Ends a turn at this `cost`. The peer's address is charged even if the peer has disconnected
    /// meanwhile.
    pub fn charge(&mut self, turn: Turn, cost: u64) {
        self.update(&turn, |usage, _| {
            usage.in_service = usage.in_service.saturating_sub(1);
            usage.charged = usage.charged.saturating_add(cost);
        });
    }

    /// Takes the oldest message of `peer` out of turn, if `which` picks it. That costs the peer nothing.
    pub(crate) fn take_first_if(
        &mut self,
        peer: PeerId,
        which: impl FnOnce(&T) -> bool,
    ) -> Option<T> {
        let message = self.take_from_lane(peer, which)?;
        self.update(&Turn { peer, host: self.hosts[&peer] }, |_, _| {});
        Some(message)
    }

    /// Drops the messages of `peer`, and takes `refund` off what it has been charged.
    pub(crate) fn withdraw(&mut self, peer: PeerId, refund: u64) {
        let Some(&host) = self.hosts.get(&peer) else { return };
        self.lanes.remove(&peer);
        self.update(&Turn { peer, host }, |usage, _| {
            usage.charged = usage.charged.saturating_sub(refund);
        });
    }

    pub(crate) fn waiting_subnets(&self) -> usize {
        self.subnets.waiting.len()
    }

    pub(crate) fn contains(&self, peer: PeerId) -> bool {
        self.hosts.contains_key(&peer)
    }

    /// How many messages of `peer` wait, and their bytes.
    pub fn waiting(&self, peer: PeerId) -> (usize, usize) {
        self.lanes.get(&peer).map_or((0, 0), |lane| (lane.waiting.len(), lane.waiting_bytes))
    }

    /// Whether no message waits, not even of a peer that is not ready.
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    fn take_from_lane(&mut self, peer: PeerId, which: impl FnOnce(&T) -> bool) -> Option<T> {
        let lane = self.lanes.get_mut(&peer)?;
        let (bytes, message) = lane.waiting.pop_front_if(|(_, message)| which(message))?;
        lane.waiting_bytes -= bytes;
        if lane.waiting.is_empty() {
            self.lanes.remove(&peer);
        }
        Some(message)
    }

    fn first_ready(&self, level: &Level, ready: &mut impl FnMut(PeerId) -> bool) -> Option<PeerId> {
        level.waiting.iter().find_map(|(_, party)| match party {
            Party::Peer(peer) => ready(*peer).then_some(*peer),
            _ => self.first_ready(&self.accounts[party].below, ready),
        })
    }

    /// Calls `change` with the usage of each party of `turn` and the floor of its level, and moves the
    /// party to its new place in that level.
    fn update(&mut self, turn: &Turn, change: impl Fn(&mut Usage, &mut u64)) {
        let [subnet, host, peer] = turn.parties();
        let mut is_waiting = self.lanes.contains_key(&turn.peer);
        for (party, above) in [(peer, Some(host)), (host, Some(subnet)), (subnet, None)] {
            let Some(account) = self.accounts.get(&party) else { continue };
            is_waiting |= !account.below.waiting.is_empty();
            let mut usage = account.usage;
            let level = match above {
                Some(above) => &mut self.accounts.entry(above).or_default().below,
                None => &mut self.subnets,
            };
            level.waiting.remove(&(usage, party));
            change(&mut usage, &mut level.floor);
            if is_waiting {
                level.waiting.insert((usage, party));
            }
            self.accounts.entry(party).or_default().usage = usage;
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
    fn queue<T>() -> FairQueue<T> {
        let mut queue = FairQueue::bounded();
        [LEECH, JOINER].into_iter().for_each(|peer| queue.add(peer, host(0, 1)));
        queue
    }

    /// Serves `turns` requests, each being its own cost, while every peer in `asking` floods the
    /// queue. Returns what all the others were given, and what the joiner was.
    fn serve(
        queue: &mut FairQueue<u64>,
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
        assert!(queue.accounts.len() < 2 * MAX_DEPARTED);
    }

    #[test]
    fn a_turn_looks_at_one_peer_however_many_wait() {
        let (mut queue, mut looked_at) = (queue(), 0);
        for peer in 2..1000 {
            queue.add(peer, host((peer / 4) as u8, peer as u8 % 2));
            queue.push(peer, 1, ()).unwrap();
        }
        let mut ready = |_| {
            looked_at += 1;
            true
        };
        while let Some((turn, ())) = queue.pop(&mut ready) {
            queue.charge(turn, 1);
        }
        assert_eq!((looked_at, queue.is_empty()), (998, true));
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
