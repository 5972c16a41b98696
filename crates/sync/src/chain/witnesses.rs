//! Whether a node would know it if the validators had gone on without it.
//!
//! It would while it listens to a *witness*: a connected peer that can know more than we have told it. An empty
//! joiner is none, nor is a peer whose store is closed. What was heard lapses when the last witness goes, however it
//! goes, and when the node is paused. Only the operator can stand in for a witness.
//! journal/no-answer-no-vote.md has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_wire::PeerId;

use super::Offer;
use crate::clock::Clock;
use crate::config::LISTENING;

/// What the node has of word from the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Word {
    /// None since it started.
    Awaited,
    Current,
    /// It has been paused or has lost its witnesses since.
    Lapsed,
}

/// The connected peers, as sources of that word.
#[derive(Debug)]
pub(crate) struct Witnesses {
    /// With none, the word is current for good once the node has listened at its start.
    named_peers: usize,
    peers: BTreeMap<PeerId, Source>,
    word: Word,
    /// Whether the operator has said that the chain ends at this node, and no peer has spoken since.
    has_operators_word: bool,
    is_at_genesis: bool,
    now: Duration,
}

#[derive(Debug, Default)]
struct Source {
    is_named: bool,
    /// Whether it has said that it is joining, which takes an open store.
    is_joining: bool,
    /// Its last `Holding`.
    offer: Option<Offer>,
    /// The number of the last signed header that it showed from our future.
    early_header: Option<u64>,
    /// Since when we have been listening to it as a witness.
    witness_since: Option<Duration>,
}

impl Source {
    fn has_root(&self) -> bool {
        self.offer.as_ref().is_some_and(|it| it.roots.is_some() || it.state_bytes.is_some())
    }

    /// Whether it is named, and has a root. Block 0 is not signed, so no joiner can fetch that root. A node that
    /// `is_at_genesis` therefore takes a joiner's network file, which names block 0, in the root's place.
    fn is_named_holder(&self, is_at_genesis: bool) -> bool {
        self.is_named && (self.has_root() || (is_at_genesis && self.is_joining))
    }

    /// The least that its newest root or block can be numbered, if it has any. Peers say so only now and then.
    fn reached(&self) -> Option<u64> {
        let offer = self.offer.as_ref()?;
        let block = offer.blocks.as_ref().map(|blocks| *blocks.end());
        offer.newest_root().max(block).max(self.has_root().then_some(0))
    }
}

impl Witnesses {
    pub(super) fn new(named_peers: usize, remembers_peers: bool) -> Self {
        let word = if named_peers == 0 && !remembers_peers { Word::Current } else { Word::Awaited };
        let peers = BTreeMap::new();
        Self {
            named_peers,
            peers,
            word,
            has_operators_word: false,
            is_at_genesis: false,
            now: Duration::ZERO,
        }
    }

    pub(super) fn word(&self) -> Word {
        self.word
    }

    pub(super) fn now(&self) -> Duration {
        self.now
    }

    /// Whether the node names any peer. If not, it goes on whatever its visitors do.
    pub(super) fn are_needed(&self) -> bool {
        self.named_peers > 0
    }

    /// Each witness that holds a root or a block, with the number that it is known to have reached.
    pub(super) fn holders(&self) -> impl Iterator<Item = (PeerId, u64)> {
        let witnesses = self.peers.iter().filter(|(_, peer)| peer.witness_since.is_some());
        witnesses.filter_map(|(id, peer)| {
            let genesis = peer.is_named_holder(self.is_at_genesis).then_some(0);
            Some((*id, peer.reached().or(genesis)?))
        })
    }

    pub(super) fn has_operators_word(&self) -> bool {
        self.has_operators_word
    }

    pub(super) fn on_operators_word(&mut self) {
        self.has_operators_word = self.are_needed();
        self.word = Word::Current;
    }

    /// Notes that a witness has answered for a block, so that the node depends on its witnesses again.
    pub(super) fn end_operators_word(&mut self) {
        self.has_operators_word = false;
    }

    /// After a gap, what peers have sent is still unread, and they may have dropped us. So they must stay for a while.
    /// A machine that is resumed from an image of its memory sees such a gap too, and forgets the operator's word.
    pub(super) fn set_time(&mut self, clock: &Clock) {
        self.now = clock.now();
        if clock.gap().is_none() || !self.are_needed() {
            return;
        }
        self.has_operators_word = false;
        if self.word == Word::Current {
            self.word = Word::Lapsed;
        }
        for since in self.peers.values_mut().filter_map(|peer| peer.witness_since.as_mut()) {
            *since = self.now;
        }
    }

    /// Notes that `peer` is one of those that the operator or the network file names.
    pub(crate) fn on_named(&mut self, peer: PeerId) {
        self.peers.entry(peer).or_default().is_named = true;
    }

    /// Takes in what `peer` holds. It cannot have got from us what it says first.
    pub(crate) fn on_offer(&mut self, peer: PeerId, offer: &Offer) {
        let peer = self.peers.entry(peer).or_default();
        let is_first = peer.offer.replace(offer.clone()).is_none();
        if is_first && peer.reached().is_some() {
            peer.witness_since.get_or_insert(self.now);
        }
    }

    pub(crate) fn on_joining(&mut self, peer: PeerId) {
        self.peers.entry(peer).or_default().is_joining = true;
    }

    pub(super) fn is_named(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.is_named)
    }

    /// Notes that the named `peer` has shown a signed header with this `number`, which is dated in our future.
    pub(super) fn on_early_header(&mut self, peer: PeerId, number: u64) {
        self.peers.entry(peer).or_default().early_header = Some(number);
    }

    /// How far a peer has followed such headers. It may be our clock that is wrong.
    pub(super) fn reached_by_another_clock(&self) -> u64 {
        let reached = |peer: &Source| peer.early_header.min(peer.offer.as_ref()?.newest_root());
        self.peers.values().filter_map(reached).max().unwrap_or(0)
    }

    /// Notes that `peer` has shown a trusted header that it cannot have got from us.
    pub(super) fn on_news(&mut self, peer: PeerId) {
        self.has_operators_word = false;
        self.peers.entry(peer).or_default().witness_since.get_or_insert(self.now);
    }

    pub(super) fn remove(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    /// Gives the word for this step. A witness counts once it has been listened to for `listening`.
    pub(super) fn review(&mut self, listening: Duration, is_at_genesis: bool) {
        self.is_at_genesis = is_at_genesis;
        if !self.are_needed() {
            let has_heard = listening.is_zero() && self.first_witness_since().is_some();
            if has_heard || self.now >= LISTENING {
                self.word = Word::Current;
            }
            return;
        }
        if self.word == Word::Current
            && !self.has_operators_word
            && self.first_witness_since().is_none()
        {
            self.word = Word::Lapsed;
        }
        let named = self.peers.values().filter(|peer| peer.is_named_holder(is_at_genesis));
        let has_heard_all = named.count() >= self.named_peers;
        for peer in self.peers.values_mut() {
            // Its root may be a copy of ours. That will do if ours is current, or if nobody is left to know better.
            if (self.word == Word::Current && peer.has_root()) || (has_heard_all && peer.is_named) {
                peer.witness_since.get_or_insert(self.now);
            }
        }
        let listening =
            if self.word == Word::Lapsed { listening.max(LISTENING) } else { listening };
        if self.first_witness_since().is_some_and(|since| self.now >= since + listening) {
            self.word = Word::Current;
        }
    }

    fn first_witness_since(&self) -> Option<Duration> {
        self.peers.values().filter_map(|peer| peer.witness_since).min()
    }
}
