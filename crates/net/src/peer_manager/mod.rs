//! Who is connected. It has no I/O and no clock: facts go in with the time, [`Action`]s come out.
//!
//! - Nobody is benched for good. Every back-off has an end, which is near while we starve.
//! - A useful peer keeps its place while we are hungry, and is dialled again when it is lost.
//! - However many promising strangers we hear of, every node that we know gets its turn.
//! - Neither one address nor those who dial us can take every slot.
//!
//! This file keeps the facts. `places` says who gives way to whom, and `dialling` whom to call.

mod dialling;
mod node;
mod places;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use self::node::{Merit, Node, Seat};
use crate::rlpx::DisconnectReason;
use crate::{Contact, NodeId, PeerId, Reputation};

/// Many times the slots of any node, and few enough to look through at every decision.
const MAX_KNOWN: usize = 1024;

/// How many peers a fed node dials. With a third of the network bad, all of them are bad for one
/// node in half a million; and that node falls behind, gets hungry, and dials more.
const FED_DIALS: usize = 12;

/// How many nodes are handed on to the next run. After a long stop most are gone, and dialling
/// them must leave lines free for others.
const MAX_KNOWN_PEERS: usize = 32;

/// What the peer manager wants done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// To be followed by [`PeerManager::dial_ended`].
    Dial(Contact),
    /// The peer has lost its place already.
    Drop(PeerId, DisconnectReason),
}

/// A connection that asks for a place.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub(crate) peer: PeerId,
    pub(crate) node: NodeId,
    pub(crate) ip: IpAddr,
    pub(crate) inbound: bool,
}

/// What a signed record says of a node.
#[derive(Clone, Debug)]
pub(crate) struct Discovered {
    /// The record itself, as text.
    pub(crate) record: String,
    pub(crate) contact: Contact,
    pub(crate) sequence: u64,
    pub(crate) holds_state: bool,
}

pub(crate) struct PeerManager {
    local: NodeId,
    max_peers: usize,
    needs_peers: bool,
    /// When `hungry` last changed.
    appetite_since: Duration,
    has_synced: bool,
    nodes: BTreeMap<NodeId, Node>,
    /// The nodes that have a seat.
    seated: BTreeMap<PeerId, NodeId>,
    /// When a peer may next be dropped only to make room.
    next_room: Duration,
    /// When a node that is not known to hold state may next be dialled, if we can choose.
    next_long_shot: Duration,
    dials: u64,
    actions: Vec<Action>,
}

impl PeerManager {
    pub(crate) fn new(local: NodeId, max_peers: usize, needs_peers: bool) -> Self {
        Self {
            local,
            max_peers,
            needs_peers,
            appetite_since: Duration::ZERO,
            has_synced: !needs_peers,
            nodes: BTreeMap::new(),
            seated: BTreeMap::new(),
            next_room: Duration::ZERO,
            next_long_shot: Duration::ZERO,
            dials: 0,
            actions: Vec::new(),
        }
    }

    /// Adds a static peer.
    pub(crate) fn pin(&mut self, contact: Contact) {
        if contact.id() != self.local {
            let node = Node { contact: Some(contact), is_static: true, ..Node::default() };
            self.nodes.insert(contact.id(), node);
        }
    }

    /// Dials `contact` once, now, whether or not there is room.
    pub(crate) fn invite(&mut self, now: Duration, contact: Contact) {
        let node = self.know(now, contact.id());
        node.is_invited = true;
        if node.is_idle() {
            node.dialling_since = Some(now);
            self.actions.push(Action::Dial(contact));
        }
    }

    pub(crate) fn on_discovered(&mut self, now: Duration, sighting: Discovered) {
        let Discovered { record, contact, sequence, holds_state } = sighting;
        if contact.id() == self.local {
            return;
        }
        let node = self.know(now, contact.id());
        if node.is_static || (node.contact.is_some() && sequence <= node.sequence) {
            return;
        }
        // It has restarted, moved or finished its own join, so what failed before may work now.
        node.failures = 0;
        if holds_state && !node.holds_state && node.reputation == Reputation::Useless {
            node.reputation = Reputation::Unknown;
        }
        (node.contact, node.sequence, node.holds_state) = (Some(contact), sequence, holds_state);
        node.record = Some(record);
    }

    /// A dial is over. It has failed unless the node was admitted meanwhile.
    pub(crate) fn dial_ended(&mut self, now: Duration, id: NodeId) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        node.dialling_since = None;
        if node.seat.is_none() {
            node.fail(now);
        }
    }

    pub(crate) fn report_peer(&mut self, now: Duration, peer: PeerId, standing: Reputation) {
        let Some(node) = self.seated.get(&peer).and_then(|id| self.nodes.get_mut(id)) else {
            return;
        };
        node.judge(standing);
        if standing == Reputation::Liar {
            self.evict(now, peer, DisconnectReason::PROTOCOL_BREACH);
        }
    }

    pub(crate) fn closed(&mut self, now: Duration, peer: PeerId) {
        if let Some(node) = self.seated.remove(&peer).and_then(|id| self.nodes.get_mut(&id)) {
            node.leave(now);
        }
    }

    pub(crate) fn set_needs_peers(&mut self, now: Duration, needs_peers: bool) {
        if needs_peers != self.needs_peers {
            (self.needs_peers, self.appetite_since, self.has_synced) = (needs_peers, now, true);
        }
    }

    /// What to do now.
    pub(crate) fn poll(&mut self, now: Duration) -> Vec<Action> {
        self.shed(now);
        self.dial(now);
        std::mem::take(&mut self.actions)
    }

    /// How many nodes discovery should look for: none once we have the peers that we want.
    pub(crate) fn wanted_nodes(&self) -> usize {
        let wanted = self.wanted_dials();
        if self.needs_peers || self.seated.len() < wanted { wanted } else { 0 }
    }

    /// The records of the nodes that have been useful, then of peers that hold state.
    pub(crate) fn known_peers(&self) -> Vec<String> {
        let is_good = |node: &&Node| match node.promise() {
            Merit::Useful => true,
            promise => promise == Merit::Holder && node.seat.is_some(),
        };
        let mut good: Vec<_> = self.nodes.values().filter(is_good).collect();
        good.sort_by_key(|node| (Reverse(node.promise()), node.seat.is_none()));
        good.iter().filter_map(|node| node.record.clone()).take(MAX_KNOWN_PEERS).collect()
    }

    pub(crate) fn standing(&self, peer: PeerId) -> Option<Reputation> {
        Some(self.nodes.get(self.seated.get(&peer)?)?.seat?.standing)
    }

    pub(crate) fn has_synced(&self) -> bool {
        self.has_synced
    }

    fn wanted_dials(&self) -> usize {
        if self.needs_peers { self.max_peers } else { FED_DIALS.min(self.max_peers.div_ceil(3)) }
    }

    fn is_starving(&self) -> bool {
        self.needs_peers && self.seats().all(|(_, seat)| seat.standing != Reputation::Useful)
    }

    fn seats(&self) -> impl Iterator<Item = (&Node, Seat)> {
        self.seated.values().filter_map(|id| {
            let node = self.nodes.get(id)?;
            Some((node, node.seat?))
        })
    }

    fn count_seats(&self, inbound: bool) -> usize {
        self.seats().filter(|(_, seat)| seat.inbound == inbound).count()
    }

    fn evict(&mut self, now: Duration, peer: PeerId, reason: DisconnectReason) {
        self.closed(now, peer);
        self.actions.push(Action::Drop(peer, reason));
    }

    /// Our memory of `id`. If that is new and there are too many, the least promising is forgotten.
    fn know(&mut self, now: Duration, id: NodeId) -> &mut Node {
        if self.nodes.len() >= MAX_KNOWN && !self.nodes.contains_key(&id) {
            let idle = self.nodes.iter().filter(|(_, node)| node.is_idle() && !node.is_static);
            let least = idle.min_by_key(|(_, node)| {
                (node.contact.is_some(), node.promise(), Reverse(node.idle_since))
            });
            if let Some((&least, _)) = least {
                self.nodes.remove(&least);
            }
        }
        self.nodes.entry(id).or_insert_with(|| Node { idle_since: now, ..Node::default() })
    }
}
