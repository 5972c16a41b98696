//! Whether a node would know it if the validators had gone on without it.
//!
//! It would while it listens to a *witness*: a connected peer that can know more than we have told it. An empty
//! joiner is none, nor is a peer whose store is closed. What was heard lapses when the node may have missed blocks.
//! journal/catching-up-before-voting.md has the reasons for each rule.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_wire::PeerId;

use super::Offer;
use crate::clock::{Clock, Gap};
use crate::config::LISTENING;

/// How a connection ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Parting {
    /// The peer took its leave, as a node does that is stopped.
    Goodbye,
    /// It was closed in any other way, as when the peer's process dies.
    #[default]
    HungUp,
    /// One side stopped hearing the other, so both may be running.
    Silence,
}

/// What the node has of word from the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Word {
    /// None since it started.
    Awaited,
    Current,
    /// It has been paused or cut off since.
    Lapsed,
}

/// The connected peers, as sources of that word.
#[derive(Debug)]
pub(crate) struct Witnesses {
    /// With none, the word is current for good once the node has listened at its start.
    named_peers: usize,
    peers: BTreeMap<PeerId, Source>,
    word: Word,
    /// How the last witness left, if it did in this step.
    last_parting: Option<Parting>,
    now: Duration,
}

#[derive(Debug, Default)]
struct Source {
    is_named: bool,
    /// Whether it has sent `Holding`, and whether the last showed a complete root.
    has_told: bool,
    has_root: bool,
    /// Whether it has sent `Stored`. It can then copy a root that we do not offer yet.
    trades_by_hash: bool,
    /// Whether it speaks lark/2, and has said something that takes an open store. 0.2.0 sends `Holding` during a repair too.
    speaks_lark_2: bool,
    has_opened: bool,
    /// The number of the newest root that it offers, and of the last signed header that it showed from our future.
    newest_root: Option<u64>,
    early_header: Option<u64>,
    /// Since when we have been listening to it as a witness.
    witness_since: Option<Duration>,
    parting: Parting,
}

impl Source {
    /// Whether it has said what its store holds.
    fn has_answered(&self) -> bool {
        self.has_told && (self.has_opened || !self.speaks_lark_2)
    }
}

impl Witnesses {
    pub(super) fn new(named_peers: usize, remembers_peers: bool) -> Self {
        let word = if named_peers == 0 && !remembers_peers { Word::Current } else { Word::Awaited };
        Self { named_peers, peers: BTreeMap::new(), word, last_parting: None, now: Duration::ZERO }
    }

    pub(super) fn word(&self) -> Word {
        self.word
    }

    /// Whether the node names any peer. If not, it goes on whatever its visitors do.
    pub(super) fn are_needed(&self) -> bool {
        self.named_peers > 0
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = PeerId> {
        self.peers.iter().filter(|(_, peer)| peer.witness_since.is_some()).map(|(id, _)| *id)
    }

    /// Notes that the operator has said where the network is.
    pub(super) fn on_operators_word(&mut self) {
        self.word = Word::Current;
    }

    /// After a gap, what peers have sent is still unread, and they may have dropped us. So they must stay for a while.
    pub(super) fn set_time(&mut self, clock: &Clock) {
        self.now = clock.now();
        let has_slept = match clock.gap() {
            Some(Gap::Pause) => true,
            // To set the clock must not halt a node that is rightly going on alone.
            Some(Gap::OfWallClock) => self.first_witness_since().is_some(),
            None => false,
        };
        if !has_slept || self.named_peers == 0 {
            return;
        }
        if self.word != Word::Awaited {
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

    /// Takes in what `peer` holds. It cannot have got from us what it says first, nor any root unless `we_offer_roots`
    /// or it trades by hash.
    pub(crate) fn on_offer(&mut self, peer: PeerId, offer: &Offer, we_offer_roots: bool) {
        let peer = self.peers.entry(peer).or_default();
        peer.has_root = offer.roots.is_some() || offer.state_bytes.is_some();
        let is_its_own = if peer.has_told {
            peer.has_root && !we_offer_roots && !peer.trades_by_hash
        } else {
            peer.has_root || offer.blocks.is_some()
        };
        peer.has_told = true;
        peer.has_opened |= peer.has_root || offer.blocks.is_some();
        peer.newest_root = offer.newest_root();
        if is_its_own {
            peer.witness_since.get_or_insert(self.now);
        }
    }

    pub(crate) fn on_stored(&mut self, peer: PeerId) {
        let peer = self.peers.entry(peer).or_default();
        peer.trades_by_hash = true;
        peer.has_opened = true;
    }

    pub(crate) fn on_lark_2(&mut self, peer: PeerId) {
        self.peers.entry(peer).or_default().speaks_lark_2 = true;
    }

    pub(crate) fn on_joining(&mut self, peer: PeerId) {
        self.peers.entry(peer).or_default().has_opened = true;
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
        let reached = |peer: &Source| peer.early_header.min(peer.newest_root);
        self.peers.values().filter_map(reached).max().unwrap_or(0)
    }

    /// Notes that `peer` has shown a trusted header that it cannot have got from us.
    pub(super) fn on_news(&mut self, peer: PeerId) {
        self.peers.entry(peer).or_default().witness_since.get_or_insert(self.now);
    }

    pub(crate) fn on_parting(&mut self, peer: PeerId, parting: Parting) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.parting = parting;
        }
    }

    pub(super) fn remove(&mut self, peer: PeerId) {
        if let Some(peer) = self.peers.remove(&peer)
            && peer.witness_since.is_some()
            && self.first_witness_since().is_none()
        {
            self.last_parting = Some(peer.parting);
        }
    }

    /// Gives the word for this step. A witness counts once it has been listened to for `listening`.
    ///
    /// The node `was_first` if it confirmed its base before any peer had shown that. Of two nodes that lose each
    /// other, only one was.
    pub(super) fn review(&mut self, was_first: bool, listening: Duration) {
        if self.named_peers == 0 {
            let has_heard = listening.is_zero() && self.first_witness_since().is_some();
            if has_heard || self.now >= LISTENING {
                self.word = Word::Current;
            }
            return;
        }
        if let Some(parting) = self.last_parting.take()
            && self.word == Word::Current
        {
            self.word = match parting {
                Parting::Silence => Word::Lapsed,
                // A proxy hangs up too, and the validators were giving their blocks to some other node.
                Parting::HungUp if !was_first => Word::Lapsed,
                Parting::HungUp | Parting::Goodbye => Word::Current,
            };
        }
        let has_answered = |peer: &&Source| peer.is_named && peer.has_answered();
        let has_asked_all = self.peers.values().filter(has_answered).count() >= self.named_peers;
        for peer in self.peers.values_mut().filter(|peer| peer.has_told) {
            // A copy of a state that was current is as good as any other.
            let has_current_copy = peer.has_root && self.word == Word::Current;
            if has_current_copy || (peer.is_named && has_asked_all) {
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
