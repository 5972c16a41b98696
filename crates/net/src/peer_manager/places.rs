//! Who gets a place, and who gives way.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use super::node::{Merit, Node, Seat};
use super::{Arrival, PeerManager, Reputation};
use crate::rlpx::DisconnectReason;

/// Two connections to one node that begin within this time are taken for dials that crossed.
const CROSSING: Duration = Duration::from_secs(2);

/// How long even a useless peer stays, which paces the swapping.
const TENURE: Duration = Duration::from_secs(5);

/// The same while we starve: a few round trips, in which a good peer can show itself.
const STARVING_TENURE: Duration = Duration::from_secs(1);

/// A peer that has not shown its worth to a hungry node in this time is taken for useless.
const PROBATION: Duration = Duration::from_secs(20);

/// A peer that dialled us has had a fair turn after this, when others wait for its place.
const GUEST_TURN: Duration = Duration::from_secs(10);

/// A full node makes room this often. Each time the replies in flight to one peer are lost.
const ROOM_INTERVAL: Duration = Duration::from_secs(2);

/// A node keeps its surplus of dialled peers for this long once it is fed, in case it was early.
const DIGESTION: Duration = Duration::from_secs(10);

/// A connection, as seen by one who wants its place.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub(super) seat: Seat,
    pub(super) merit: Merit,
    /// What its record promised. A better promise need not wait for a verdict.
    pub(super) unjudged: Merit,
    /// Whether it has been here long enough to be dropped for being useless.
    settled: bool,
    /// Whether its address has more than half of all slots.
    crowded: bool,
}

impl Place {
    /// Whether it gives way to a node of `merit` at `ip`.
    pub(super) fn yields_to(&self, merit: Merit, ip: IpAddr) -> bool {
        match self.merit {
            Merit::Useful | Merit::Static => false,
            _ if self.crowds_out(ip) => true,
            Merit::Useless | Merit::Liar if self.settled => true,
            _ => merit > self.unjudged,
        }
    }

    fn crowds_out(&self, ip: IpAddr) -> bool {
        self.crowded && host(self.seat.ip) != host(ip)
    }
}

/// The part of an address that one machine has to itself: all of IPv4's, the first half of IPv6's.
fn host(ip: IpAddr) -> u128 {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits() >> 64 << 64,
    }
}

impl PeerManager {
    /// Gives a connection a place, if need be that of another, or says why not.
    pub(crate) fn admit(
        &mut self,
        now: Duration,
        arrival: Arrival,
    ) -> Result<(), DisconnectReason> {
        let Arrival { peer, node: id, ip, inbound } = arrival;
        if id == self.local {
            return Err(DisconnectReason::SELF_CONNECTION);
        }
        let (starving, local) = (self.is_starving(), self.local);
        let node = self.know(now, id);
        let (promise, reputation, due) = (node.promise(), node.reputation, node.due(starving));
        match node.seat.take_if(|old| !outlives(old, now, inbound, id < local)) {
            // The node is back before we noticed that it had gone.
            Some(old) => self.evict(now, old.peer, DisconnectReason::ALREADY_CONNECTED),
            None if node.seat.is_some() => return Err(DisconnectReason::ALREADY_CONNECTED),
            None if inbound && reputation == Reputation::Liar && now < due => {
                return Err(DisconnectReason::USELESS_PEER);
            }
            None if promise == Merit::Static => {}
            None if inbound => self.make_room_for_guest(now, promise, ip)?,
            None => self.make_room_for_dialled(now, promise, ip)?,
        }
        let seat = Seat { peer, ip, inbound, since: now, standing: Reputation::Unknown };
        self.know(now, id).seat = Some(seat);
        self.seated.insert(peer, id);
        Ok(())
    }

    /// Drops half of the dialled peers that a fed node has too many of, now and then. When the
    /// chain stalls every node gets hungry and fills its slots, and joiners find no room until this
    /// is done.
    pub(super) fn shed(&mut self, now: Duration) {
        let is_time = now >= self.appetite_since + DIGESTION || self.is_full();
        if self.needs_peers || !is_time || now < self.next_room {
            return;
        }
        let mut dialled = self.places(now);
        dialled.retain(|place| !place.seat.inbound && place.merit != Merit::Static);
        dialled.truncate(dialled.len().saturating_sub(self.wanted_dials()).div_ceil(2));
        for place in dialled {
            self.next_room = now + ROOM_INTERVAL;
            self.displace(now, place);
        }
    }

    /// All places, from the first to be given up to the last.
    pub(super) fn places(&self, now: Duration) -> Vec<Place> {
        let mut hosts = BTreeMap::<u128, usize>::new();
        self.seats().for_each(|(_, seat)| *hosts.entry(host(seat.ip)).or_default() += 1);
        let tenure = if self.is_starving() { STARVING_TENURE } else { TENURE };
        let place = |(node, seat): (&Node, Seat)| {
            let overdue = self.needs_peers
                && seat.standing == Reputation::Unknown
                && now >= seat.since.max(self.appetite_since) + PROBATION;
            let merit = node.merit(if overdue { Reputation::Useless } else { seat.standing });
            let crowded = hosts[&host(seat.ip)] > (self.max_peers / 2).max(1);
            let unjudged = node.merit(Reputation::Unknown);
            Place { seat, merit, unjudged, settled: now >= seat.since + tenure, crowded }
        };
        let mut places: Vec<_> = self.seats().map(place).collect();
        places.sort_by_key(|place| {
            let neighbours = std::cmp::Reverse(hosts[&host(place.seat.ip)]);
            (place.merit, place.unjudged, neighbours, place.seat.since)
        });
        places
    }

    fn is_full(&self) -> bool {
        self.seated.len() >= self.max_peers
    }

    fn make_room_for_dialled(
        &mut self,
        now: Duration,
        promise: Merit,
        ip: IpAddr,
    ) -> Result<(), DisconnectReason> {
        if self.is_full() {
            let place = self.places(now).into_iter().find(|place| place.yields_to(promise, ip));
            self.displace(now, place.ok_or(DisconnectReason::TOO_MANY_PEERS)?);
        }
        Ok(())
    }

    fn make_room_for_guest(
        &mut self,
        now: Duration,
        promise: Merit,
        ip: IpAddr,
    ) -> Result<(), DisconnectReason> {
        let kept_for_dials =
            if self.needs_peers { self.max_peers / 2 } else { self.wanted_dials() };
        let too_many = self.count_seats(true) + kept_for_dials >= self.max_peers;
        if !too_many && !self.is_full() {
            return Ok(());
        }
        // A fed node needs none of its guests, and in time they have all been useful to it.
        let safe = if self.needs_peers { Merit::Useful } else { Merit::Static };
        let gives_way = |place: &Place| {
            let had_its_turn = place.seat.inbound && now >= place.seat.since + GUEST_TURN;
            let may_go = had_its_turn || place.yields_to(promise, ip);
            place.merit < safe
                && (place.seat.inbound || !too_many)
                && (place.crowds_out(ip) || (may_go && now >= self.next_room))
        };
        let place =
            self.places(now).into_iter().find(gives_way).ok_or(DisconnectReason::TOO_MANY_PEERS)?;
        self.next_room = now + ROOM_INTERVAL;
        self.displace(now, place);
        Ok(())
    }

    fn displace(&mut self, now: Duration, place: Place) {
        let peer = place.seat.peer;
        if place.merit == Merit::Useless {
            // One whose probation ran out has had no verdict yet.
            self.report_peer(now, peer, Reputation::Useless);
        }
        self.evict(now, peer, DisconnectReason::TOO_MANY_PEERS);
    }
}

/// Whether `old` stays when the same node connects again. It does only if the two dials crossed
/// and it is the one that the lower id made, which both sides work out alike.
fn outlives(old: &Seat, now: Duration, inbound: bool, their_id_is_lower: bool) -> bool {
    old.inbound != inbound && now < old.since + CROSSING && old.inbound == their_id_is_lower
}
