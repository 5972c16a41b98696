//! Hearing and telling which headers exist, and who holds which roots and blocks.
//!
//! Headers are small and are pushed to every peer not known to have them. Blocks are only
//! announced, and fetched from one peer, so a node downloads each about once.

use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_wire::{Gossip, MAX_HEADERS, Raw};

use crate::headers::Headers;
use crate::{Action, Engine, PeerId};

/// A peer that is behind is told this many of the newest headers. Each costs it a check of the
/// signatures, and the rest come with their blocks.
const HEADERS_TOLD: usize = MAX_HEADERS / 4;

impl Engine {
    /// Takes in a peer's gossip.
    pub(crate) fn hear(&mut self, id: PeerId, raw: &Raw) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        match Gossip::decode(raw) {
            Ok(Gossip::Holding { roots, blocks }) => {
                peer.announced(roots, blocks);
                self.pivot_in_doubt = true;
            }
            // Without validators our roots come from the operator, and nobody's signature counts.
            Ok(Gossip::Headers(_)) if self.config.network.validators.is_empty() => {}
            Ok(Gossip::Headers(headers)) => {
                peer.knows =
                    peer.knows.max(headers.iter().map(|signed| signed.header.number).max());
                self.hear_headers(id, headers);
            }
            Ok(Gossip::Status { .. }) => {}
            Err(_) => self.accuse(id, &"malformed gossip"),
        }
    }

    fn hear_headers(&mut self, from: PeerId, headers: Vec<SignedHeader>) {
        for signed in headers {
            if self.headers.is_news(&signed.header) {
                match self.config.network.trust(signed) {
                    Ok(header) => self.learn(header),
                    Err(untrusted) => return self.accuse(from, &untrusted),
                }
            }
        }
    }

    /// Takes in a trusted header, from any source.
    pub(crate) fn learn(&mut self, header: TrustedHeader) {
        let newest = self.headers.newest().map(TrustedHeader::hash);
        self.headers.insert(header);
        self.pivot_in_doubt = true;
        if self.headers.newest().map(TrustedHeader::hash) != newest {
            self.heard_at = self.now;
            self.assume_windows();
        }
    }

    /// Brings up to date what the peers that speak only snap/1 are taken to hold.
    pub(crate) fn assume_windows(&mut self) {
        let Some(newest) = self.headers.newest() else { return };
        for peer in self.peers.values_mut().filter(|peer| !peer.lark) {
            peer.assume(self.headers.oldest_number()..=newest.number);
        }
    }

    /// Tells each peer the headers that it lacks, and what we hold if that has changed.
    pub(crate) fn tell(&mut self) {
        let roots = self.work.as_ref().filter(|_| self.serving).and_then(|work| work.held.clone());
        let holding = Gossip::Holding { roots, blocks: self.blocks.numbers() };
        let changed = self.told != holding;
        let newest =
            self.headers.newest().filter(|newest| newest.is_signed()).map(|newest| newest.number);
        for (id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.lark) {
            if peer.knows < newest {
                self.actions
                    .push(Action::Send(*id, newest_after(peer.knows, &self.headers).encode()));
                peer.knows = newest;
            }
            if changed || !peer.greeted {
                peer.greeted = true;
                self.actions.push(Action::Send(*id, holding.encode()));
            }
        }
        self.told = holding;
    }
}

/// The newest signed headers whose numbers are above `known`.
fn newest_after(known: Option<u64>, headers: &Headers) -> Gossip {
    let lacked = headers.window().rev().take_while(|header| Some(header.number) > known);
    let told = lacked.filter(|header| header.is_signed()).take(HEADERS_TOLD);
    Gossip::Headers(told.map(|header| header.signed().clone()).collect())
}
