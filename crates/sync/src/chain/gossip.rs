//! Telling peers which headers exist, and which roots and blocks we hold.
//!
//! Blocks are only announced, and then fetched on request. A peer hears at once of what it is waiting
//! for, and of all else along with that, or after a while. So a link between two followers carries
//! about one announcement for each root, from the end that had the block first.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_chain::Conflict;
use larkspur_wire::{Gossip, MAX_HEADERS, PeerId, Raw};

use super::headers::Headers;

/// A peer that is behind is sent this many of the newest headers. Each costs it a check of the
/// signatures, and the rest come with their blocks.
const HEADERS_ANNOUNCED: usize = MAX_HEADERS / 4;

/// A header is passed on with its block. Without that it is passed on after half a root interval, or this
/// long if that is less. By then most peers have sent it to us, and need not be sent it.
const MAX_HEADER_DELAY: Duration = Duration::from_secs(1);

/// What a peer is not waiting for reaches it within this many root intervals.
const LAZY_ROOTS: u32 = 2;

/// A peer counts as following by blocks while its newest is at most this far behind ours. That allows
/// for its own lazy announcements.
const FOLLOWING_LAG: u64 = LAZY_ROOTS as u64 + 2;

/// What a node offers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Offer {
    pub roots: Option<RangeInclusive<u64>>,
    pub blocks: Option<RangeInclusive<u64>>,
    pub state_bytes: Option<u64>,
}

impl Offer {
    fn newest_root(&self) -> Option<u64> {
        self.roots.as_ref().map(|roots| *roots.end())
    }

    fn newest_block(&self) -> Option<u64> {
        self.blocks.as_ref().map(|blocks| *blocks.end())
    }

    fn encode(&self) -> Raw {
        let Self { roots, blocks, state_bytes } = self.clone();
        Gossip::Holding { roots, blocks, state_bytes }.encode()
    }
}

/// What each peer that speaks lark/1 has been told.
#[derive(Debug)]
pub(crate) struct Announcer {
    listeners: BTreeMap<PeerId, Listener>,
    root_interval: Duration,
}

#[derive(Debug, Default)]
struct Listener {
    /// The number of the newest header that it has sent us or been sent.
    newest_header: Option<u64>,
    /// What it has last told us, and what we have last told it.
    theirs: Offer,
    told: Option<Offer>,
    /// Since when it has lacked a header, and since when `told` has been out of date.
    lacks_header_since: Option<Duration>,
    outdated_since: Option<Duration>,
}

impl Listener {
    /// Whether it is waiting for anything in `ours` that it has not been told of.
    fn is_waiting_for(&self, ours: &Offer) -> bool {
        let (Some(told), theirs) = (&self.told, &self.theirs) else { return true };
        let has_roots_and_blocks = |offer: &Offer| (offer.roots.is_some(), offer.blocks.is_some());
        if has_roots_and_blocks(told) != has_roots_and_blocks(ours) {
            return true;
        }
        let is_follower = theirs.roots.is_some()
            && (theirs.newest_block().zip(ours.newest_block()))
                .is_some_and(|(theirs, ours)| theirs.saturating_add(FOLLOWING_LAG) >= ours);
        if is_follower || ours.roots.is_none() {
            let known = told.newest_block().max(theirs.newest_block()).max(theirs.newest_root());
            ours.newest_block() > known
        } else {
            ours.roots != told.roots && ours.newest_root() > theirs.newest_root()
        }
    }
}

impl Announcer {
    pub(crate) fn new(root_interval: Duration) -> Self {
        Self { listeners: BTreeMap::new(), root_interval }
    }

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

    pub(crate) fn on_offer(&mut self, peer: PeerId, offer: Offer) {
        if let Some(listener) = self.listeners.get_mut(&peer) {
            listener.theirs = offer;
        }
    }

    /// The messages that show every peer that the validators have signed two histories.
    pub(crate) fn denounce(&self, conflict: &Conflict) -> impl Iterator<Item = (PeerId, Raw)> {
        let headers = [&conflict.first, &conflict.second].map(|header| header.signed().clone());
        let raw = Gossip::Headers(headers.into()).encode();
        self.listeners.keys().map(move |peer| (*peer, raw.clone()))
    }

    /// The messages that are due, given the `headers` that we know and what we offer.
    pub(crate) fn announce(
        &mut self,
        headers: &Headers,
        ours: &Offer,
        now: Duration,
    ) -> Vec<(PeerId, Raw)> {
        let newest =
            headers.newest().filter(|newest| newest.is_signed()).map(|newest| newest.number);
        let header_delay = MAX_HEADER_DELAY.min(self.root_interval / 2);
        let mut messages = Vec::new();
        for (peer, listener) in &mut self.listeners {
            // The head goes down when a fresh header displaces one with an impossible time.
            listener.newest_header.take_if(|known| Some(*known) > newest);
            let (lacks_header, is_outdated) =
                (listener.newest_header < newest, listener.told.as_ref() != Some(ours));
            let lacked_for = lasted(&mut listener.lacks_header_since, lacks_header, now);
            let outdated_for = lasted(&mut listener.outdated_since, is_outdated, now);
            let is_due = lacked_for >= Some(header_delay)
                || outdated_for >= Some(self.root_interval * LAZY_ROOTS)
                || (is_outdated && listener.is_waiting_for(ours));
            if !is_due {
                continue;
            }
            if lacks_header {
                messages.push((*peer, newest_after(listener.newest_header, headers).encode()));
                (listener.newest_header, listener.lacks_header_since) = (newest, None);
            }
            if is_outdated {
                messages.push((*peer, ours.encode()));
                (listener.told, listener.outdated_since) = (Some(ours.clone()), None);
            }
        }
        messages
    }
}

/// For how long a condition has held, if it `holds`. `since` keeps track between calls.
fn lasted(since: &mut Option<Duration>, holds: bool, now: Duration) -> Option<Duration> {
    if holds {
        Some(now - *since.get_or_insert(now))
    } else {
        *since = None;
        None
    }
}

/// The newest signed headers whose numbers are above `known`.
fn newest_after(known: Option<u64>, headers: &Headers) -> Gossip {
    let lacked = headers.window().rev().take_while(|header| Some(header.number) > known);
    let told = lacked.filter(|header| header.is_signed()).take(HEADERS_ANNOUNCED);
    Gossip::Headers(told.map(|header| header.signed().clone()).collect())
}
