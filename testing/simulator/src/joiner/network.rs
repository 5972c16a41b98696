//! A joiner's real peer manager, with the little that a connection does between it and the engine.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_rlp::Encodable;
use larkspur_net::peer_manager::{Action, Arrival, Discovered, PeerManager};
use larkspur_sync::{Engine, PeerId, Reputation};
use larkspur_wire::{Class, Floor, Raw, Request};

use crate::links::{ALWAYS_READ_BYTES, End};

/// What framing adds to a message on the wire.
const FRAME_BYTES: usize = 48;

pub(super) struct SimNetwork {
    manager: PeerManager,
    /// The peer manager counts time from the start of its process.
    started: Duration,
    /// For each link that has a place: how many replies are awaited, and the largest that one may be.
    awaited: BTreeMap<PeerId, (u32, usize)>,
}

impl SimNetwork {
    pub(super) fn new(
        own: End,
        max_peers: usize,
        needs_peers: bool,
        seed: u64,
        now: Duration,
    ) -> Self {
        let manager =
            PeerManager::new(own.contact().id(), max_peers, needs_peers, Some(Floor::LEAST), seed);
        Self { manager, started: now, awaited: BTreeMap::new() }
    }

    pub(super) fn has(&self, link: PeerId) -> bool {
        self.awaited.contains_key(&link)
    }

    /// The links whose peers the engine finds useful.
    pub(super) fn useful(&self) -> impl Iterator<Item = PeerId> {
        let is_useful = |link: &PeerId| self.manager.reputation(*link) == Some(Reputation::Useful);
        self.awaited.keys().copied().filter(is_useful)
    }

    pub(super) fn on_discovered(&mut self, other: End, now: Duration) {
        let (record, contact) = (format!("{other:?}"), other.contact());
        let discovered =
            Discovered { record, contact, sequence: 1, holds_state: true, relay: None };
        self.manager.on_discovered(now - self.started, discovered);
    }

    /// Returns whether the link gets a place.
    pub(super) fn admit(&mut self, link: PeerId, other: End, inbound: bool, now: Duration) -> bool {
        let arrival =
            Arrival { peer: link, node: other.contact().id(), host: other.host(), inbound };
        let is_admitted = self.manager.admit(now - self.started, arrival).is_ok();
        if is_admitted {
            self.awaited.insert(link, (0, 0));
        }
        is_admitted
    }

    pub(super) fn on_dial_ended(&mut self, other: End, now: Duration) {
        self.manager.dial_ended(now - self.started, other.contact().id());
    }

    pub(super) fn on_closed(&mut self, link: PeerId, now: Duration) {
        self.awaited.remove(&link);
        self.manager.closed(now - self.started, link);
    }

    pub(super) fn on_sent(&mut self, link: PeerId, raw: &Raw) {
        if let Some((count, max_bytes)) = self.awaited.get_mut(&link)
            && let Ok((_, _, request)) = Request::decode(raw)
        {
            (*count, *max_bytes) = (*count + 1, request.max_reply_bytes().max(*max_bytes));
        }
    }

    /// The largest message that is read from a link now.
    pub(super) fn read_limit(&self, link: PeerId) -> usize {
        self.awaited.get(&link).map_or(0, |(_, max_bytes)| *max_bytes).max(ALWAYS_READ_BYTES)
    }

    /// Returns false if the sender has sent too much unasked, and has lost its place.
    pub(super) fn on_received(&mut self, link: PeerId, raw: &Raw, now: Duration) -> bool {
        let (now, bytes) = (now - self.started, raw.payload.len());
        let (count, max_bytes) = self.awaited.entry(link).or_default();
        match raw.class() {
            Ok(Class::Response { .. }) if *count > 0 => {
                *count -= 1;
                if *count == 0 {
                    *max_bytes = 0;
                }
                return true;
            }
            Ok(Class::Request) => {
                self.manager.on_request(now, link);
                if self.manager.has_synced() {
                    return true;
                }
            }
            _ => {}
        }
        self.manager.on_unasked(now, link, bytes + FRAME_BYTES).is_ok()
    }

    pub(super) fn report_peer(&mut self, link: PeerId, reputation: Reputation, now: Duration) {
        if self.manager.reputation(link).is_some_and(|known| known != reputation) {
            self.manager.report_peer(now - self.started, link, reputation);
        }
    }

    pub(super) fn set_needs_peers(&mut self, needs_peers: bool, now: Duration) {
        self.manager.set_needs_peers(now - self.started, needs_peers);
    }

    pub(super) fn on_serving(&mut self) {
        self.manager.on_serving();
    }

    /// Passes on what the engine has learnt, as the driver does at each tick.
    pub(super) fn report(&mut self, engine: &Engine, now: Duration) {
        for peer in engine.report().peers {
            self.manager.report_delivered(now - self.started, peer.id, peer.delivered_bytes);
        }
        if let Some(head) = engine.head() {
            self.manager.report_head(now - self.started, head.number, head.signed().length());
        }
    }

    pub(super) fn poll(&mut self, now: Duration) -> Vec<Action> {
        self.manager.poll(now - self.started)
    }
}
