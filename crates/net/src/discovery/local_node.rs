//! What we tell others about ourselves, and what we have learned about how they see us.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, SystemTime};

use tracing::info;

use super::dial_back::{self, Outcome};
use super::own_address::OwnAddress;
use super::reachability::Reachability;
use super::record::{Content, Endpoint, ForkId, Queryable};
use super::scope::{Scope, may_relay};
use crate::Enr;
use crate::discv5::Request;
use crate::hub::Hub;
use crate::identity::Contact;

/// Our own node, as others see it.
#[derive(Clone, Debug)]
pub(crate) struct Snapshot {
    pub(crate) record: Enr,
    pub(crate) contact: Contact,
    /// Whether they can connect to us, once we can tell.
    pub(crate) reachable: Option<bool>,
}

/// Which parts of our record are new.
#[derive(Clone, Copy, Default)]
pub(super) struct Changes {
    pub(super) record: bool,
    pub(super) address: bool,
    pub(super) chain: bool,
}

/// What we remember of a request to try our address.
pub(super) struct DialBack {
    pub(super) witness: Queryable,
    own_port_at: Option<IpAddr>,
}

pub(super) struct LocalNode {
    address: OwnAddress,
    reachability: Reachability,
    /// The address at which the last witness was asked to try our own UDP port, and not that of our record.
    own_port_tried_at: Option<IpAddr>,
    content: Content,
    snapshot: Snapshot,
}

impl LocalNode {
    pub(super) fn new(hub: &Hub, address: OwnAddress) -> Self {
        let content = content(hub, &address);
        let snapshot = sign(hub, &content, hub.config.last_record.as_ref().map_or(0, Enr::seq));
        Self {
            address,
            reachability: Reachability::new(Duration::ZERO),
            own_port_tried_at: None,
            content,
            snapshot,
        }
    }

    pub(super) fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// The Ethereum chain that we follow, if any.
    pub(super) fn fork_id(&self) -> Option<ForkId> {
        self.content.fork_id
    }

    /// Brings the record and the verdict on our reachability up to date.
    pub(super) fn update(&mut self, now: Duration, hub: &Hub) -> Changes {
        let mut changes = Changes { address: self.address.update(now), ..Changes::default() };
        let content = content(hub, &self.address);
        if content != self.content {
            changes.record = true;
            changes.chain = content.fork_id != self.content.fork_id;
            self.snapshot = sign(hub, &content, self.snapshot.record.seq());
            self.content = content;
        }
        if changes.address {
            info!("other nodes see this one as {}", self.snapshot.contact);
            self.reachability = Reachability::new(now);
        }
        // A neighbour behind the same NAT says nothing about our public address.
        let ours = self.snapshot.contact.addr.ip();
        if hub.peers().iter().any(|(_, peer)| peer.inbound && may_relay(ours, peer.addr.ip())) {
            self.reachability.on_inbound_peer(now);
        }
        self.snapshot.reachable =
            self.reachability.verdict(now, Scope::of(ours) == Scope::Loopback);
        if self.snapshot.reachable == Some(false) {
            self.address.on_unreachable();
        }
        changes
    }

    /// `node` has answered a ping, and says that it came from `seen`.
    pub(super) fn on_pong(&mut self, now: Duration, node: &Queryable, seen: SocketAddr) {
        self.address.on_report(now, node.addr().ip(), seen);
    }

    pub(super) fn on_mapped(&mut self, now: Duration, outside: Option<Endpoint>) {
        self.address.on_mapped(now, outside);
    }

    /// If it is time to have our address tried: the node that `choose` picks for it, and the request.
    pub(super) fn take_dial_back(
        &mut self,
        now: Duration,
        choose: impl FnOnce() -> Option<Queryable>,
    ) -> Option<(DialBack, Request)> {
        let witness = self.reachability.is_request_due(now).then(choose)??;
        let ours = self.address.toward(witness.addr().ip())?;
        self.reachability.on_request(now, witness.addr());
        let us = Contact { addr: ours.tcp(), ..self.snapshot.contact };
        // The two ports take turns.
        let own_port = self.address.port_to_try(ours).filter(|_| self.own_port_tried_at.is_none());
        self.own_port_tried_at = own_port.map(|_| ours.udp.ip());
        let request = dial_back::request(us, own_port.unwrap_or(ours.udp.port()));
        may_relay(ours.udp.ip(), witness.addr().ip())
            .then_some((DialBack { witness, own_port_at: self.own_port_tried_at }, request))
    }

    /// It may be the packet with which a witness tries our UDP port.
    pub(super) fn on_unasked_packet(&mut self, now: Duration, sender: SocketAddr) {
        self.reachability.on_unasked_packet(now, sender);
    }

    pub(super) fn on_dial_back(&mut self, now: Duration, asked: &DialBack, outcome: Outcome) {
        match (asked.own_port_at, outcome) {
            (Some(ip), Outcome::BothOpen) => self.address.on_forwarded(ip),
            (Some(_), Outcome::UdpClosed) => {}
            _ => self.reachability.on_report(now, asked.witness.host(), outcome),
        }
    }
}

fn content(hub: &Hub, address: &OwnAddress) -> Content {
    Content {
        endpoints: address.endpoints().to_vec(),
        holds_state: hub.inspect(|manager| manager.has_synced()),
        fork_id: hub.eth.lock().map(ForkId::from),
    }
}

fn sign(hub: &Hub, content: &Content, last_sequence: u64) -> Snapshot {
    // The time makes each run's records newer than the last run's, even after the loss of the disk.
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
    let key = &hub.config.key;
    hub.update(|manager, _| {
        manager.set_own_addresses(content.endpoints.iter().map(|it| it.udp.ip()))
    });
    Snapshot {
        record: content.sign(key, time_ms.max(last_sequence.saturating_add(1))),
        contact: Contact::new(key.public_key(), content.endpoints[0].tcp()),
        reachable: None,
    }
}
