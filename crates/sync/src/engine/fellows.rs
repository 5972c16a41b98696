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
        // Only a joiner has a use for the hints themselves.
        let has_joined = self.syncer.as_ref().is_some_and(|syncer| syncer.base().is_some());
        self.peers[from].on_have(if has_joined { Have::default() } else { have }, self.clock.now());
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
        if !is_sharing || !self.hints.are_due(now) {
            return;
        }
        let server_time = self.peers.reply_time(Source::Server);
        for (_, peer) in self.peers.iter_mut() {
            peer.age_stock(server_time, now);
            peer.expire_stock(self.chain.headers().oldest_number());
        }
        syncer.reconsider_pivot();
        let fellows = self.peers.iter().filter(|(_, peer)| peer.is_joining());
        let fellows = BTreeSet::from_iter(fellows.map(|(id, _)| id));
        let messages = self.hints.tell(fellows, syncer.offer(), self.peers.are_fellows_busy(), now);
        self.actions.extend(messages.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
    }
}
