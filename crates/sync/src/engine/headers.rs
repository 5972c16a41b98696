//! The headers that the engine hears of, and what it announces in turn.

use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_wire::{PeerId, Raw, Response, Tip};

use super::Engine;
use crate::chain::{Offer, Voting};
use crate::event::Action;
use crate::phase::Syncer;

impl Engine {
    pub(super) fn on_branch(&mut self, headers: Vec<TrustedHeader>) {
        for header in headers {
            let known = self.chain.headers().get(header.number);
            if header.has_access_list() && known.is_some_and(|it| it.hash() != header.hash()) {
                for (_, peer) in self.peers.iter_mut() {
                    peer.holdings_mut().on_reorganised(header.number);
                }
            }
            self.chain.insert(header);
        }
        self.on_offers_changed();
    }

    pub(super) fn on_gossiped_headers(&mut self, from: PeerId, mut headers: Vec<SignedHeader>) {
        // Without validators our roots come from the operator, and nobody's signature counts.
        if self.config.network.validators.is_empty() {
            return;
        }
        // A handover must be taken in before the headers that its validators sign.
        headers.sort_by_key(|signed| signed.header.number);
        let newest = headers.last().map(|signed| signed.header.number);
        let taken =
            headers.into_iter().try_for_each(|signed| self.chain.on_announced(from, signed));
        if let Err(untrusted) = taken {
            self.recorder.on_rejected_header(untrusted);
            self.on_lie(from, &untrusted);
        }
        self.announcer.on_header(from, newest, self.chain.headers());
        self.on_offers_changed();
    }

    /// Sends the witnesses the questions that are due, and publishes what this node answers to theirs.
    pub(super) fn consult_witnesses(&mut self) {
        let submissions = self.submissions();
        let question = submissions.take_question();
        let pending = submissions.pending().cloned();
        self.chain.publish_tip(pending.as_ref());
        let requests = self.chain.ask(question);
        self.actions.extend(requests.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
    }

    /// Whether a validator has wanted a vote since the last call, and no witness vouches. Bootnodes are witnesses, and
    /// are not kept connected, so the caller should then dial those.
    pub fn needs_witness(&mut self) -> bool {
        let is_submitted = self.submissions().pending().is_some();
        let is_wanted = self.chain.reader().take_is_vote_wanted() || is_submitted;
        is_wanted && self.chain.voting() == Voting::NoWitness
    }

    pub(super) fn on_answer(&mut self, from: PeerId, id: u64, raw: &Raw) {
        let Some(number) = self.chain.witnesses().number_owed(from, id) else { return };
        let (tip, credentials, header) = match Response::decode(raw) {
            Ok(Response::Tip(tip, credentials, header)) => {
                (tip, credentials, header.map(|header| *header))
            }
            Ok(Response::Blocks(blocks)) => {
                (Tip::Unknown, None, blocks.into_iter().next().map(|(header, _)| header))
            }
            _ => return self.on_lie(from, &"a malformed answer to a request for a header"),
        };
        if header.as_ref().is_some_and(|signed| signed.header.number != number) {
            return self.on_lie(from, &"another header than was asked for");
        }
        if let Err(untrusted) = self.chain.on_answer(from, number, tip, credentials, header) {
            self.recorder.on_rejected_header(untrusted);
            self.on_lie(from, &untrusted);
        }
        self.on_offers_changed();
    }

    /// Asks the header log and peers for the links that this step has wanted.
    pub(super) fn fetch_links(&mut self) {
        let (is_open, now) = (self.syncer.is_some(), self.clock.now());
        self.actions.extend(self.chain.fetch_links(&mut self.peers, is_open, &self.config, now));
    }

    pub(super) fn on_links(&mut self, from: PeerId, id: u64, raw: &Raw) {
        if self.chain.on_links(from, id, raw, self.clock.now()).is_err() {
            self.on_lie(from, &"headers that do not lead to the hash that was asked for");
        }
        self.on_offers_changed();
    }

    /// Checks the headers that waited for a handover, and notes whom to ask for more.
    pub(super) fn review_claims(&mut self) {
        let claims = self.chain.claims();
        if claims == 0 {
            return;
        }
        for (liar, untrusted) in self.chain.review_claims() {
            self.on_lie(liar, &untrusted);
        }
        if self.chain.claims() < claims {
            self.on_offers_changed();
        }
        for (id, peer) in self.peers.iter_mut() {
            peer.set_handovers_from(self.chain.handovers_wanted(id));
        }
    }

    pub(super) fn announce(&mut self) {
        // The store may have later blocks than any that we know of yet. Peers must not take it for an empty one.
        if self.openings == 0 {
            return;
        }
        let roots = self.syncer.as_ref().and_then(Syncer::served_roots);
        let state_bytes = self.syncer.as_ref().and_then(Syncer::state_bytes);
        let blocks = self.offered_blocks().map(|it| self.chain.blocks().with_old(it));
        let offer = Offer { roots, blocks, state_bytes };
        let headers = self.chain.headers();
        let now = self.clock.now();
        let mut messages = self.announcer.announce(headers, &offer, &self.offered_chunks(), now);
        for equivocation in self.chain.take_equivocations() {
            messages.extend(self.announcer.announce_equivocation(&equivocation));
        }
        self.actions.extend(messages.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
    }
}
