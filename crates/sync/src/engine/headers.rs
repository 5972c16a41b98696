//! The headers that the engine hears of, and what it announces in turn.

use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_wire::PeerId;

use super::Engine;
use crate::chain::Offer;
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
        // Either header of a proof may be one that the peer has only refused.
        let is_proof = match &headers[..] {
            [SignedHeader { header: one, .. }, SignedHeader { header: other, .. }] => {
                other.number - one.number <= 1 && other.parent != one.hash()
            }
            _ => false,
        };
        let head = headers.last().filter(|_| !is_proof).map(|signed| signed.header);
        let taken =
            headers.into_iter().try_for_each(|signed| self.chain.on_announced(from, signed));
        if let Err(untrusted) = taken {
            self.recorder.on_rejected_header(untrusted);
            self.on_lie(from, &untrusted);
        }
        if let Some(head) = head {
            self.chain.on_peers_head(&head);
        }
        self.announcer.on_header(from, newest, self.chain.headers());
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
