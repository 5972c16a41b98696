//! Telling peers which headers exist, and which roots and blocks we hold.
//!
//! Headers are small, and are pushed to every peer that is not known to have them. Blocks are only
//! announced and then fetched on request, so a node downloads each about once.

use std::collections::BTreeMap;

use larkspur_chain::Conflict;
use larkspur_wire::{Gossip, MAX_HEADERS, PeerId, Raw};

use super::headers::Headers;

/// A peer that is behind is sent this many of the newest headers. Each costs it a check of the
/// signatures, and the rest come with their blocks.
const HEADERS_ANNOUNCED: usize = MAX_HEADERS / 4;

/// What each peer that speaks lark/1 has been told.
#[derive(Debug, Default)]
pub(crate) struct Announcer {
    listeners: BTreeMap<PeerId, Listener>,
    /// The last `Holding` message that was sent.
    holding: Option<Gossip>,
}

#[derive(Debug, Default)]
struct Listener {
    /// The number of the newest header that it has sent us or been sent.
    newest_header: Option<u64>,
    /// Whether it has been told what we hold.
    has_holding: bool,
}

impl Announcer {
    pub(crate) fn add_peer(&mut self, peer: PeerId) {
        self.listeners.insert(peer, Listener::default());
    }

    pub(crate) fn remove_peer(&mut self, peer: PeerId) {
        self.listeners.remove(&peer);
    }

    /// Notes that `peer` has the header `number`, and so need not be sent those up to it. That holds
    /// only as far as our own newest: we may have refused what it sent, and it may need better.
    pub(crate) fn on_header(&mut self, peer: PeerId, number: Option<u64>, headers: &Headers) {
        if let Some(listener) = self.listeners.get_mut(&peer) {
            let shared = number.min(headers.newest().map(|newest| newest.number));
            listener.newest_header = listener.newest_header.max(shared);
        }
    }

    /// The messages that show every peer that the validators have signed two histories.
    pub(crate) fn denounce(&self, conflict: &Conflict) -> impl Iterator<Item = (PeerId, Raw)> {
        let headers = [&conflict.first, &conflict.second].map(|header| header.signed().clone());
        let raw = Gossip::Headers(headers.into()).encode();
        self.listeners.keys().map(move |peer| (*peer, raw.clone()))
    }

    /// The messages that bring every peer up to date with `headers` and with what we are `holding`.
    pub(crate) fn announce(&mut self, headers: &Headers, holding: Gossip) -> Vec<(PeerId, Raw)> {
        let changed = self.holding.as_ref() != Some(&holding);
        let newest =
            headers.newest().filter(|newest| newest.is_signed()).map(|newest| newest.number);
        let mut messages = Vec::new();
        for (peer, listener) in &mut self.listeners {
            // The head goes down when a fresh header displaces one with an impossible time.
            listener.newest_header.take_if(|known| Some(*known) > newest);
            if listener.newest_header < newest {
                messages.push((*peer, newest_after(listener.newest_header, headers).encode()));
                listener.newest_header = newest;
            }
            if changed || !listener.has_holding {
                listener.has_holding = true;
                messages.push((*peer, holding.encode()));
            }
        }
        self.holding = Some(holding);
        messages
    }
}

/// The newest signed headers whose numbers are above `known`.
fn newest_after(known: Option<u64>, headers: &Headers) -> Gossip {
    let lacked = headers.window().rev().take_while(|header| Some(header.number) > known);
    let told = lacked.filter(|header| header.is_signed()).take(HEADERS_ANNOUNCED);
    Gossip::Headers(told.map(|header| header.signed().clone()).collect())
}
