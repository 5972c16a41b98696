//! A node's real peer manager and budgets, with the little that a connection does between them and the engine.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_rlp::Encodable;
use larkspur_net::limits::{MessageKind, PeerBudget, Unasked};
use larkspur_net::peer_manager::{Action, Arrival, Discovered, PeerManager};
use larkspur_net::{Contact, NodeId};
use larkspur_sync::{PeerId, Report, Reputation};
use larkspur_wire::{Baseline, Class, Raw, Request};

use super::budgets::SimBudgets;
use crate::heap::weigh;
use crate::links::ALWAYS_READ_BYTES;
use crate::setup::Setup;

/// What framing adds to a message on the wire.
pub(crate) const FRAME_BYTES: usize = 48;

/// What discovery would find of a machine that holds the state.
pub(crate) fn record_of(contact: Contact) -> Discovered {
    let record = contact.addr.to_string();
    Discovered { record, contact, sequence: 1, holds_state: true, relay: None }
}

pub(crate) struct SimNetwork {
    manager: PeerManager,
    /// The peer manager counts time from the start of its process.
    started: Duration,
    budgets: SimBudgets,
    /// For each link, with the bytes that have been sent on it.
    unasked: BTreeMap<PeerId, (Unasked, u64)>,
}

impl SimNetwork {
    pub(crate) fn new(
        own: NodeId,
        setup: &Setup,
        needs_peers: bool,
        seed: u64,
        now: Duration,
    ) -> Self {
        let manager =
            PeerManager::new(own, setup.max_peers, needs_peers, Some(Baseline::LEAST), seed);
        Self {
            manager,
            started: now,
            unasked: BTreeMap::new(),
            budgets: SimBudgets::new(setup.message_bytes, now),
        }
    }

    /// Ends it, and returns the memory that its peer manager had. Unread messages would be in sockets.
    pub(crate) fn weigh(self) -> usize {
        weigh(self.manager)
    }

    pub(crate) fn budgets(&mut self) -> &mut SimBudgets {
        &mut self.budgets
    }

    pub(crate) fn has(&self, link: PeerId) -> bool {
        self.budgets.of(link).is_some()
    }

    /// The links whose peers the engine finds useful.
    pub(crate) fn useful(&self) -> impl Iterator<Item = PeerId> {
        let is_useful = |link: &PeerId| self.manager.reputation(*link) == Some(Reputation::Useful);
        self.budgets.links().filter(is_useful)
    }

    /// Whether discovery should look for more nodes.
    pub(crate) fn is_searching(&self) -> bool {
        self.manager.wanted_nodes() > 0
    }

    /// Whether its record would say that it holds the state.
    pub(crate) fn has_synced(&self) -> bool {
        self.manager.has_synced()
    }

    pub(crate) fn set_own_contact(&mut self, contact: Contact) {
        self.manager.set_own_addresses([contact.addr.ip()]);
    }

    pub(crate) fn on_discovered(&mut self, discovered: Discovered, now: Duration) {
        self.manager.on_discovered(now - self.started, discovered);
    }

    /// Returns whether the link gets a place.
    pub(crate) fn admit(&mut self, arrival: Arrival, now: Duration) -> bool {
        let Arrival { peer, host, inbound, .. } = arrival;
        let is_admitted = self.manager.admit(now - self.started, arrival).is_ok();
        if is_admitted {
            self.budgets.on_admitted(peer, host, inbound);
        }
        is_admitted
    }

    pub(crate) fn on_dial_ended(&mut self, other: NodeId, now: Duration) {
        self.manager.dial_ended(now - self.started, other);
    }

    pub(crate) fn on_closed(&mut self, link: PeerId, now: Duration) {
        if self.manager.reputation(link) == Some(Reputation::Liar) {
            self.budgets.charge_offence(link, now);
        }
        self.budgets.on_closed(link);
        self.unasked.remove(&link);
        self.manager.closed(now - self.started, link);
    }

    pub(crate) fn on_sent(&mut self, link: PeerId, raw: &Raw) {
        if let Some(budget) = self.budgets.of(link)
            && let Ok((_, encoding, request)) = Request::decode(raw)
        {
            budget.expect_reply(request.max_accepted_bytes(encoding));
        }
    }

    /// Counts any message that is sent.
    pub(crate) fn count_sent(&mut self, link: PeerId, bytes: usize) {
        if self.has(link) {
            self.unasked.entry(link).or_default().1 += bytes as u64;
        }
    }

    /// The largest message that is read from a link now.
    pub(crate) fn read_limit(&self, link: PeerId) -> usize {
        self.budgets.of(link).map_or(0, PeerBudget::max_reply_bytes).max(ALWAYS_READ_BYTES)
    }

    /// Charges a message, which takes `gossip_time` to handle if it is gossip. Returns false if the sender
    /// has sent too much unasked, and has lost its place.
    pub(crate) fn on_received(
        &mut self,
        link: PeerId,
        raw: &Raw,
        gossip_time: Duration,
        now: Duration,
    ) -> bool {
        let is_awaited = || self.budgets.of(link).is_some_and(PeerBudget::take_reply);
        let (kind, took) = match raw.class() {
            Ok(Class::Response { .. }) if is_awaited() => {
                (MessageKind::AwaitedReply, Duration::ZERO)
            }
            Ok(Class::Request) => (MessageKind::Request, Duration::ZERO),
            _ => (MessageKind::Gossip, gossip_time),
        };
        let (age, bytes) = (now - self.started, raw.payload.len());
        self.budgets.on_message(link, (kind, bytes), took, now);
        if kind == MessageKind::Request {
            self.manager.on_request(age, link);
        }
        let (unasked, sent_bytes) = self.unasked.entry(link).or_default();
        let message = (kind, Some(raw), bytes + FRAME_BYTES);
        let charge = unasked.charge(message, *sent_bytes, self.manager.has_synced());
        let is_allowed = charge == 0 || self.manager.on_unasked(age, link, charge).is_ok();
        if !is_allowed {
            self.budgets.charge_offence(link, now);
        }
        is_allowed
    }

    pub(crate) fn report_peer(&mut self, link: PeerId, reputation: Reputation, now: Duration) {
        if self.manager.reputation(link).is_some_and(|known| known != reputation) {
            self.manager.report_peer(now - self.started, link, reputation);
        }
    }

    pub(crate) fn set_needs_peers(&mut self, needs_peers: bool) {
        self.manager.set_needs_peers(needs_peers);
    }

    pub(crate) fn on_stale(&mut self) {
        self.manager.on_stale();
    }

    pub(crate) fn on_serving(&mut self) {
        self.manager.on_serving();
    }

    /// Passes on what the engine has learnt, as the driver does at each tick.
    pub(crate) fn report(&mut self, report: &Report, now: Duration) {
        for peer in &report.peers {
            self.manager.report_delivered(now - self.started, peer.id, peer.delivered_bytes);
        }
        if let Some(head) = &report.head {
            self.manager.report_head(now - self.started, head.number, head.signed().length());
        }
    }

    pub(crate) fn poll(&mut self, now: Duration) -> Vec<Action> {
        self.manager.poll(now - self.started)
    }
}
