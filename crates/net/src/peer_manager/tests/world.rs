//! A small world for the peer manager, in which time is a number and a dial takes one step.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use larkspur_wire::{Baseline, Host, PeerId, Reputation};
use secp256k1::SecretKey;

use crate::identity::Contact;
use crate::peer_manager::{Action, Arrival, Discovered, PeerManager};
use crate::rlpx::DisconnectReason;

pub(super) const STEP: Duration = Duration::from_millis(250);

/// Node `n`, at the IPv4 address with the same number.
pub(super) fn contact(n: u32) -> Contact {
    let key = SecretKey::from_secret_bytes(alloy_primitives::keccak256(n.to_be_bytes()).0);
    Contact::new(key.unwrap().public_key(), SocketAddr::new(Ipv4Addr::from(n).into(), n as u16))
}

pub(super) fn discovered(n: u32) -> Discovered {
    Discovered {
        record: n.to_string(),
        contact: contact(n),
        sequence: 1,
        holds_state: true,
        relay: None,
    }
}

pub(super) struct World {
    pub(super) manager: PeerManager,
    pub(super) now: Duration,
    /// The node at the other end of each connection.
    pub(super) peers: BTreeMap<PeerId, u32>,
    /// Every dial so far.
    pub(super) dials: Vec<u32>,
    /// The address of each node, as a number.
    pub(super) address: fn(u32) -> u32,
    /// The bytes that each node delivers in a second.
    pub(super) rate: fn(u32) -> Option<u64>,
    next_peer: PeerId,
}

impl World {
    pub(super) fn new(max_peers: usize, needs_peers: bool) -> Self {
        Self::with_seed(max_peers, needs_peers, 0)
    }

    pub(super) fn with_seed(max_peers: usize, needs_peers: bool, seed: u64) -> Self {
        Self {
            manager: PeerManager::new(
                contact(u32::MAX).id(),
                max_peers,
                needs_peers,
                Some(Baseline::LEAST),
                seed,
            ),
            now: Duration::ZERO,
            peers: BTreeMap::new(),
            dials: Vec::new(),
            address: |n| n,
            rate: |_| None,
            next_peer: 0,
        }
    }

    pub(super) fn discover(&mut self, nodes: impl IntoIterator<Item = u32>, holds_state: bool) {
        for n in nodes {
            let sequence = 1 + u64::from(holds_state);
            let mut discovered = Discovered { sequence, holds_state, ..discovered(n) };
            discovered.contact.addr.set_ip(Ipv4Addr::from((self.address)(n)).into());
            self.manager.on_discovered(self.now, discovered);
        }
    }

    pub(super) fn arrive(
        &mut self,
        n: u32,
        from: u32,
        inbound: bool,
    ) -> Result<PeerId, DisconnectReason> {
        self.next_peer += 1;
        let (peer, host) = (self.next_peer, Host::of(Ipv4Addr::from(from).into()));
        self.manager.admit(self.now, Arrival { peer, node: contact(n).id(), host, inbound })?;
        self.peers.insert(peer, n);
        Ok(peer)
    }

    /// Node `n` dials us from its own address.
    pub(super) fn inbound(&mut self, n: u32) -> Result<PeerId, DisconnectReason> {
        self.arrive(n, (self.address)(n), true)
    }

    /// Lets time pass. `behaviour` gives the report on each node, or `None` if it is down.
    pub(super) fn run(&mut self, seconds: u32, behaviour: impl Fn(u32) -> Option<Reputation>) {
        for _ in 0..4 * seconds {
            for (peer, n) in self.peers.clone() {
                match behaviour(n) {
                    Some(reputation) => self.manager.report_peer(self.now, peer, reputation),
                    None => self.manager.closed(self.now, peer),
                }
                if let (Some(rate), Some(connection)) =
                    ((self.rate)(n), self.manager.table.connection(peer))
                {
                    let bytes = rate * (self.now - connection.since).as_secs();
                    self.manager.report_delivered(self.now, peer, bytes);
                }
            }
            for action in self.manager.poll(self.now) {
                if let Action::Dial(contact) = action {
                    let n = contact.addr.port().into();
                    self.dials.push(n);
                    let _ = behaviour(n).map(|_| self.arrive(n, (self.address)(n), false));
                    self.manager.dial_ended(self.now, contact.id());
                }
            }
            self.peers.retain(|peer, _| self.manager.reputation(*peer).is_some());
            self.now += STEP;
        }
    }

    pub(super) fn connected(&self) -> BTreeSet<u32> {
        self.manager.table.connections().map(|(_, it)| self.peers[&it.peer]).collect()
    }

    pub(super) fn dials_of(&self, n: u32) -> usize {
        self.dials.iter().filter(|&&dialled| dialled == n).count()
    }
}
