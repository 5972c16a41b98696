//! The `Have` messages that the engine sends and takes in, and its preference for fellows and near peers.

use std::collections::BTreeSet;

use larkspur_wire::{Gossip, Have, PeerId};

use super::Engine;
use crate::crowd::{Hints, Source};
use crate::event::Action;
use crate::peers::{Awaiting, Peer};

impl Engine {
    /// Whether the store has never been complete. Pieces travel only in the packed encoding.
    fn is_joining(&self) -> bool {
        self.config.packed && self.syncer.as_ref().is_some_and(|syncer| syncer.base().is_none())
    }

    /// Tells `peers` that we are a joiner, if we are.
    pub(super) fn greet(&mut self, peers: impl IntoIterator<Item = PeerId>) {
        for peer in peers {
            if self.is_joining() && self.peers[peer].connection().lark {
                self.actions.push(Action::Send(peer, Gossip::Have(Hints::greeting()).encode()));
            }
        }
    }

    pub(super) fn on_have(&mut self, from: PeerId, have: Have) {
        if have.is_joining && self.peers[from].stock().is_none() && !self.is_joining() {
            self.actions.push(Action::Send(from, Gossip::Have(Have::default()).encode()));
        }
        // A node that has joined has a use only for the hints of heals, and only while it may need a heal itself.
        let has_joined = self.syncer.as_ref().is_some_and(|syncer| syncer.base().is_some());
        let is_useful = !has_joined || (!have.is_joining && self.is_stale());
        if let Some(syncer) = self.syncer.as_mut().filter(|_| has_joined && have.pivot.is_some()) {
            syncer.reconsider_pivot();
        }
        self.peers[from].on_have(if is_useful { have } else { Have::default() }, self.clock.now());
    }

    /// Whether the store has been complete, and that root is no longer fresh.
    pub(super) fn is_stale(&self) -> bool {
        let max_age_ms = self.config.max_age().as_millis() as u64;
        let base = self.syncer.as_ref().and_then(|syncer| syncer.base());
        base.is_some_and(|base| base.timestamp_ms < self.clock.unix_ms().saturating_sub(max_age_ms))
    }

    /// Has the heal of a stale store trade with those of its peers. See `snap/heal/fellows.rs`.
    pub(super) fn share_heal(&mut self) {
        let (shares, now) = (self.config.packed && self.is_stale(), self.clock.now());
        let Some(syncer) = &mut self.syncer else { return };
        let mut messages = Vec::new();
        if let Some(pivot) = syncer.snap().heal().pivot().filter(|_| shares) {
            let good = self.peers.all().filter(|peer| peer.conduct().is_good());
            syncer.set_heal_fellows(good.filter_map(|it| it.healed_at(pivot)).cloned().collect());
            if self.heal_hints.are_due(now) {
                let server_time = self.peers.reply_time(Source::Server);
                self.peers.iter_mut().for_each(|(_, peer)| peer.age_stock(server_time, now));
                let listeners = self.peers.iter().filter(|(_, peer)| peer.may_heal_to(pivot));
                let listeners = BTreeSet::from_iter(listeners.map(|(id, _)| id));
                // Hints cost messages, and gain nothing while each heal has a server to itself.
                let servers = self.peers.all().filter(|it| it.holdings().has_root(pivot.number));
                let is_crowd = listeners.len() > servers.count();
                let offer = if is_crowd { syncer.heal_offer() } else { None };
                messages = self.heal_hints.tell(listeners, offer, false, now);
            }
        } else if let Some(base) = syncer.base().filter(|_| syncer.is_complete()) {
            messages = self.heal_hints.finish(base.number);
        }
        messages.retain(|(peer, _)| self.peers.get(*peer).is_some());
        self.actions.extend(messages.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
    }

    /// Leaves the newest block to the nearest peers for a while, unless we are behind.
    pub(super) fn prefer_nearest(&mut self) {
        let Some(syncer) = &self.syncer else { return };
        let has_come = |number| self.chain.blocks().contains(number);
        let lacking = syncer.wanted_blocks().find(|number| !has_come(*number));
        let header = self.chain.headers().newest().filter(|it| Some(it.number) == lacking);
        let awaiting = Awaiting {
            header: header.map(|header| &**header),
            has_come: &has_come,
            is_sharing: syncer.snap().is_sharing(),
            now: self.clock.now(),
            unix_ms: self.clock.unix_ms(),
        };
        self.nearest.review(&mut self.peers, &awaiting);
    }

    /// Notes whether there are fellow joiners, and tells them what is new if that is due.
    pub(super) fn review_fellows(&mut self) {
        let (is_joining, now) = (self.is_joining(), self.clock.now());
        let Some(syncer) = &mut self.syncer else { return };
        if let Some(base) = syncer.base() {
            let messages = self.hints.finish(base.number);
            self.actions.extend(messages.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
        }
        let pivot = syncer.snap().pivot().map(|pivot| pivot.number);
        let is_at_pivot = |peer: &Peer| {
            pivot.is_some() && peer.stock().is_some_and(|stock| stock.pivot() == pivot)
        };
        let is_sharing = is_joining
            && self.peers.all().any(|peer| peer.is_joining() || is_at_pivot(peer))
            && !syncer.is_better_alone(&self.peers, now);
        syncer.set_sharing(is_sharing, &self.peers, now);
        if let Some(pivot) = syncer.resume_sharing(&mut self.chain, &self.peers, now) {
            self.actions.push(Action::Share { pivot, nodes: self.requests.nodes().clone() });
        }
        if !is_joining || !self.hints.are_due(now) {
            return;
        }
        let fellows = self.peers.iter().filter(|(_, peer)| peer.is_joining());
        let fellows = BTreeSet::from_iter(fellows.map(|(id, _)| id));
        if !is_sharing {
            if fellows.is_empty() {
                syncer.leave_convoy();
            } else if let Some(raw) =
                self.hints.tell_place(syncer.keep_convoy(&self.peers, now), now)
            {
                self.actions
                    .extend(fellows.into_iter().map(|peer| Action::Send(peer, raw.clone())));
            }
            return;
        }
        let server_time = self.peers.reply_time(Source::Server);
        for (_, peer) in self.peers.iter_mut() {
            peer.age_stock(server_time, now);
            peer.expire_stock(self.chain.headers().oldest_number());
        }
        syncer.reconsider_pivot();
        let messages = self.hints.tell(fellows, syncer.offer(), self.peers.are_fellows_busy(), now);
        self.actions.extend(messages.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
    }
}
