//! Peers that come and go: where their messages are sent, and what the caller is told of each.

use std::fmt::Display;

use larkspur_wire::{Class, Gossip, PeerId, Raw, Reputation};

use super::Engine;
use crate::chain::{Offer, proof_message};
use crate::config::QUIET_ROOTS;
use crate::event::{Action, Offence};
use crate::peers::Connection;
use crate::phase::Context;

impl Engine {
    pub(super) fn on_connected(&mut self, peer: PeerId, connection: Connection) {
        self.peers.add(peer, connection, self.clock.now());
        if connection.lark {
            self.announcer.add_peer(peer);
            // Before any other header, or it could answer from one of the two chains meanwhile.
            for proof in self.chain.proofs() {
                self.actions.push(Action::Send(peer, proof_message(proof)));
            }
            self.greet([peer]);
        }
        self.on_offers_changed();
    }

    pub(super) fn on_disconnected(&mut self, peer: PeerId) {
        for unanswered in self.requests.on_disconnected(peer) {
            self.cut_lists.on_cut(&unanswered.lists);
        }
        self.peers.remove(peer, self.clock.now());
        self.announcer.remove_peer(peer);
        self.chunks.remove_peer(peer);
        self.chain.remove_peer(peer);
        self.on_offers_changed();
    }

    pub(super) fn on_arriving(&mut self, from: PeerId, bytes: usize) {
        let Some(peer) = self.peers.get_mut(from) else { return };
        let now = self.clock.now();
        let (new_bytes, has_advanced) = peer.arrival_mut().on_bytes(bytes, now);
        self.requests.on_arrived(new_bytes, now);
        if has_advanced {
            self.recorder.on_served(now);
        }
    }

    pub(super) fn on_message(&mut self, from: PeerId, raw: Raw) {
        let now = self.clock.now();
        if let (Ok(Class::Response { .. }), Some(peer)) = (raw.class(), self.peers.get_mut(from)) {
            self.requests.on_arrived(peer.arrival_mut().on_ended(raw.payload.len()), now);
        }
        match (raw.class(), self.peers.get_mut(from)) {
            (Ok(Class::Response { id }), Some(peer)) if self.chunks.awaits(from, id) => {
                let (number, received) =
                    self.chunks.on_reply((from, peer), id, &raw, &self.chain, now);
                self.on_chunks(number, received);
            }
            (Ok(Class::Response { id }), Some(_)) if self.rebuilder.awaits(from, id) => {
                if self.rebuilder.on_reply(from, id, &raw).is_err() {
                    self.on_lie(from, &"malformed outlines");
                }
            }
            (Ok(Class::Response { id }), Some(_)) if self.chain.awaits_links(from, id) => {
                self.on_links(from, id, &raw);
            }
            (Ok(Class::Response { id }), Some(_)) if self.chain.witnesses().has_asked(from, id) => {
                self.on_answer(from, id, &raw);
            }
            (Ok(Class::Response { id }), Some(peer)) => {
                if let Err(lie) = self.requests.on_reply((from, peer), id, raw, now) {
                    self.on_lie(from, &lie);
                }
            }
            (Ok(Class::Gossip), Some(peer)) => match Gossip::decode(&raw) {
                Ok(Gossip::Holding { roots, blocks, state_bytes }) => {
                    peer.announced(roots.clone(), blocks.clone(), state_bytes);
                    let offer = Offer { roots, blocks, state_bytes };
                    self.chain.on_offer(from, &offer);
                    self.announcer.on_offer(from, offer);
                    self.on_offers_changed();
                }
                Ok(Gossip::Stored(roots)) => {
                    peer.holdings_mut().announced_stored(roots);
                    self.announcer.on_stored(from);
                }
                Ok(Gossip::Headers(headers)) => self.on_gossiped_headers(from, headers),
                Ok(Gossip::HaveChunks(chunks)) => self.on_have_chunks(from, chunks),
                Ok(Gossip::Have(have)) => {
                    if have.is_joining {
                        self.chain.witnesses_mut().on_joining(from);
                    }
                    self.on_have(from, have);
                }
                Ok(Gossip::Status { .. } | Gossip::Clock { .. } | Gossip::Compress(_)) => {}
                Err(_) => self.on_lie(from, &"malformed gossip"),
            },
            (Ok(_), _) => {}
            (Err(malformed), _) => self.on_lie(from, &malformed),
        }
    }

    pub(super) fn on_lie(&mut self, liar: PeerId, lie: &dyn Display) {
        self.recorder.on_lie();
        if let Some(peer) = self.peers.get_mut(liar) {
            peer.on_lie(self.clock.now());
        }
        self.actions.push(Action::Blame(liar, Offence::Lie(lie.to_string())));
        self.actions.push(Action::ReportPeer(liar, Reputation::Liar));
    }

    /// Tells the caller whether we need peers, and which of them are worth their place.
    pub(super) fn review_peers(&mut self) {
        let Some(syncer) = &self.syncer else { return };
        let now = self.clock.now();
        let waited = syncer.behind_for(now).max(self.chain.head_age());
        let complete = syncer.is_complete();
        // A node that has been away is complete and soon has a fresh header, but needs peers all
        // the same.
        let is_stale = self.is_stale();
        let quiet = self.config.network.root_interval * QUIET_ROOTS;
        let is_behind = is_stale || waited > quiet;
        let chain = &self.chain;
        let peers = &self.peers;
        let requests = &self.requests;
        let context = Context { chain, peers, requests, now, unix_ms: self.clock.unix_ms() };
        let is_catching_up = || chain.head_age() <= quiet && syncer.is_catching_up(context);
        let needs_peers = chain.unlinked_anchor().is_some()
            || ((!complete || (is_behind && !self.writer_load.is_the_limit()))
                && !is_catching_up());
        if self.needs_peers.replace(needs_peers) != Some(needs_peers) {
            self.actions.push(Action::NeedPeers(needs_peers));
        }
        if is_stale && !self.was_stale {
            self.was_stale = true;
            self.actions.push(Action::Stale);
        }
        let oldest = self.chain.headers().numbers().map(|window| *window.start());
        let is_recent = |newest| oldest.is_some() && newest >= oldest;
        let patience = self.peers.patience();
        for (id, peer) in self.peers.iter_mut() {
            let holdings = peer.holdings();
            let has_something = is_recent(holdings.newest_root())
                || peer.is_trading(now)
                || (syncer.snap().is_by_hash() && holdings.answers_by_hash())
                || (complete && is_recent(holdings.newest_block()));
            if let Some(reputation) = peer.review(has_something || !needs_peers, patience, now) {
                self.actions.push(Action::ReportPeer(id, reputation));
            }
        }
    }
}
