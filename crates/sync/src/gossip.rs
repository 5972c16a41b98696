//! Hearing and telling which headers exist, and who holds which roots and blocks.
//!
//! Headers are small and are pushed to every peer not known to have them. Blocks are only announced,
//! and fetched from one peer, so a node downloads each about once.

use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_wire::{Gossip, MAX_HEADERS, Raw};

use crate::headers::is_signed;
use crate::{Action, Engine, PeerId};

impl Engine {
    pub(crate) fn hear(&mut self, id: PeerId, raw: &Raw) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        match Gossip::decode(raw) {
            Ok(Gossip::Holding { roots, blocks }) => {
                let oldest =
                    [&peer.roots, &roots].map(|roots| roots.as_ref().map(|all| *all.start()));
                peer.sliding = matches!(oldest, [Some(was), Some(is)] if is > was || (is == was && peer.sliding));
                (peer.roots, peer.blocks) = (roots, blocks);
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

    pub(crate) fn learn(&mut self, header: TrustedHeader) {
        let newest = self.headers.newest().map(TrustedHeader::hash);
        self.headers.insert(header);
        self.pivot_in_doubt = true;
        if self.headers.newest().map(TrustedHeader::hash) != newest {
            self.heard_at = self.now;
            self.assume_windows();
        }
    }

    /// A peer that speaks only snap/1 cannot say what it holds, and is taken to hold the window.
    pub(crate) fn assume_windows(&mut self) {
        let window =
            self.headers.newest().map(|newest| self.headers.oldest_number()..=newest.number);
        for peer in self.peers.values_mut().filter(|peer| !peer.lark) {
            let refused_to = peer.roots.as_ref().map_or(0, |roots| *roots.start());
            peer.roots =
                window.clone().map(|all| refused_to.clamp(*all.start(), *all.end())..=*all.end());
            peer.sliding = window.as_ref().is_some_and(|all| *all.start() > 0);
        }
    }

    /// Tells each peer the headers that it lacks, and what we hold if that has changed.
    pub(crate) fn tell(&mut self) {
        let roots = self.work.as_ref().filter(|_| self.serving).and_then(|work| work.held.clone());
        let holding = Gossip::Holding { roots, blocks: self.blocks.numbers() };
        let changed = self.told != holding;
        let newest =
            self.headers.newest().filter(|newest| is_signed(newest)).map(|newest| newest.number);
        for (id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.lark) {
            if peer.knows < newest {
                let lacked = self
                    .headers
                    .window()
                    .rev()
                    .take_while(|header| Some(header.number) > peer.knows);
                let lacked = lacked.filter(|header| is_signed(header)).take(MAX_HEADERS / 4);
                let headers =
                    Gossip::Headers(lacked.map(|header| header.signed().clone()).collect());
                self.actions.push(Action::Send(*id, headers.encode()));
                peer.knows = newest;
            }
            if !std::mem::replace(&mut peer.greeted, true) || changed {
                self.actions.push(Action::Send(*id, holding.encode()));
            }
        }
        self.told = holding;
    }
}
