//! Whether a node has caught up with the validators. This is the only place that decides it, for signing,
//! for confirming and for the first read.
//!
//! A node *votes* when a block is made from its folder, and when it confirms a block that nothing shows to be in
//! the chain. Its disk may be an old copy. So it does not vote for a number that it knows the validators to have
//! passed, and if it was given peers, only while it has [word](super::witnesses) from them. A stale root does not keep it from voting: a
//! chain that has stood still must be able to go on.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Header, SignedHeader, TrustedHeader};
use larkspur_store::Highest;
use larkspur_wire::PeerId;

use super::Chain;
use super::witnesses::Word;
use crate::config::{Config, LATE_ROOTS, LISTENING, REPLY_TIMEOUT};

/// How a node stands to the validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUp {
    /// It knows of no block after its own.
    CaughtUp,
    /// The validators have got as far as this number, and it has not.
    Behind(u64),
    /// It was given peers, and none has told it where the network is since it started, was paused or was cut off.
    NotHeard,
}

/// What a node has heard of how far the validators have got.
#[derive(Debug)]
pub(super) struct Hearing {
    /// The age from which a head is too late to end the listening.
    late: Duration,
    /// When the store was first opened, in Unix time.
    opened_ms: Option<u64>,
    /// It is kept even while it does not [count](Chain::counts), since our clock may be what is wrong.
    highest: Option<Highest>,
    /// The hash of the last submitted header that has a wrong root, or descends from one that has.
    wrong: Option<B256>,
    /// That of the last one whose date was too late. A newer head does not make it any older.
    barred: Option<B256>,
}

impl Hearing {
    pub(super) fn new(config: &Config) -> Self {
        Self {
            late: config.network.root_interval * LATE_ROOTS,
            opened_ms: None,
            highest: None,
            wrong: None,
            barred: None,
        }
    }
}

impl Chain {
    /// The verdict.
    pub(crate) fn catch_up(&self) -> CatchUp {
        self.verdict_beside(self.highest())
    }

    /// Whether a saved handover shows that the node is behind. The operator's word does not change that.
    pub(crate) fn is_below_saved_handover(&self) -> bool {
        self.saved_handover().is_some_and(|it| self.counts(&it))
    }

    /// The history of validators is kept beside the store, and so outlasts a restore of that.
    fn saved_handover(&self) -> Option<Highest> {
        let validators = &self.known.validators;
        let last = validators.handovers_from(validators.newest_epoch().saturating_sub(1)).last()?;
        Some(Highest { heard_number: 0, ..Highest::heard(last) })
    }

    fn verdict_beside(&self, highest: Option<Highest>) -> CatchUp {
        let reached = highest.map_or(0, |highest| highest.number()).max(self.floor());
        let reached = reached.max(self.witnesses.reached_by_another_clock());
        if self.base().is_none_or(|base| base.number < reached) || self.has_left_base() {
            return CatchUp::Behind(reached);
        }
        match self.witnesses.word() {
            Word::Current => CatchUp::CaughtUp,
            Word::Awaited | Word::Lapsed => CatchUp::NotHeard,
        }
    }

    /// Whether a known header shows `header` to be in the chain.
    pub(crate) fn is_shown(&self, header: &TrustedHeader) -> bool {
        self.headers().contains(header) || self.shown_hash(header.number) == Some(header.hash())
    }

    /// Whether the node has no word from its peers, and knows only from a submitted block or a saved handover that the
    /// validators have got as far as `header`. That may be of a second chain.
    pub(crate) fn lacks_word_for(&self, header: &Header) -> bool {
        let is_past_the_heard = |it: Highest| it.heard_number.max(self.floor()) < header.number;
        self.witnesses.word() != Word::Current && self.highest().is_some_and(is_past_the_heard)
    }

    /// Whether `header` has the number and parent of one that the node has yet to reach, and no later one names it. Were it
    /// kept for being fresher, it would show its own block to be in the chain.
    pub(super) fn is_rival_of_awaited(&self, header: &TrustedHeader) -> bool {
        let Some((base, highest)) = self.base().zip(self.highest()) else { return false };
        let child = header.number.checked_add(1).and_then(|number| self.headers().get(number));
        (base.number + 1..=highest.number()).contains(&header.number)
            && self.headers().get(header.number).is_some_and(|first| first.parent == header.parent)
            && !self.is_shown(header)
            && child.is_none_or(|child| child.parent != header.hash())
    }

    /// For how long the store has been open without a word from a peer, if one is needed.
    pub(crate) fn unheard_for(&self) -> Option<Duration> {
        let opened_ms =
            self.hearing.opened_ms.filter(|_| self.witnesses.word() == Word::Awaited)?;
        Some(Duration::from_millis(self.known.unix_ms.saturating_sub(opened_ms)))
    }

    /// The hash that a header after the base shows block `number` to have.
    pub(crate) fn shown_hash(&self, number: u64) -> Option<B256> {
        let lost = || self.vouched_lost().find_map(|lost| self.hash_at(number, &lost));
        self.highest().and_then(|highest| highest.hash_at(number)).or_else(lost)
    }

    /// Whether `header` may be one of the chain's own blocks, which a node that has not caught up is given in order.
    /// Where no link is known, its date decides: it must not be from after the highest header, nor, if no such is
    /// known, from after this node started.
    pub(crate) fn may_be_replayed(&self, header: &TrustedHeader) -> bool {
        // A date says nothing if our clock may be slow.
        if self.hearing.barred == Some(header.hash())
            || header.number <= self.witnesses.reached_by_another_clock()
        {
            return false;
        }
        let lost = self.vouched_lost().map(|lost| *lost);
        let later = lost.chain(self.highest().map(|highest| highest.header));
        let later_ms = later.filter(|it| it.number > header.number).map(|it| it.timestamp_ms).max();
        Some(header.timestamp_ms) <= later_ms.or(self.hearing.opened_ms)
    }

    /// The header that must be reached before the first read, once there is one.
    pub(crate) fn head_to_reach(&self) -> Option<Header> {
        let is_fresh = |it: &Header| self.freshness.admits(it, self.known.unix_ms);
        let has_heard = self.witnesses.word() != Word::Awaited;
        let heard = **self.heard_head().filter(|head| has_heard && is_fresh(head))?;
        let is_ahead = |it: &Header| it.number > heard.number && is_fresh(it);
        Some(self.highest().map(|highest| highest.header).filter(is_ahead).unwrap_or(heard))
    }

    /// How far the validators are known to have got, if that is past the base.
    pub(super) fn highest(&self) -> Option<Highest> {
        self.hearing.highest.filter(|highest| self.counts(highest))
    }

    /// A misdated header says nothing of where the chain is. Nor does one from before a restart of the network.
    fn counts(&self, highest: &Highest) -> bool {
        let header = &highest.header;
        self.base().is_some_and(|base| {
            highest.number() > base.number
                && self.has_time_after(header, base)
                && !self.is_impossible(header)
                && self.known.validators.follows_from_file(header)
                && !self.known.validators.conflicts_with_a_handover(header)
        })
    }

    fn raise_highest(&mut self, new: Highest) {
        let order = |it: &Highest| (it.number(), it.header.number);
        if !self.counts(&new) {
            return;
        }
        let old = self.highest().unwrap_or(new);
        let higher = if order(&old) <= order(&new) { new } else { old };
        let heard_number = old.heard_number.max(new.heard_number);
        self.hearing.highest = Some(Highest { heard_number, ..higher });
    }

    /// Takes in what an opened store has `saved`.
    pub(super) fn resume_hearing(&mut self, saved: Option<Highest>) {
        let is_first = self.hearing.opened_ms.is_none();
        self.hearing.opened_ms.get_or_insert(self.known.unix_ms);
        if is_first && self.base().is_some() {
            self.hearing.highest = saved;
        }
    }

    /// Notes that `peer` has shown a trusted `header` that was not known. One before the base may be ours, and forgotten.
    pub(super) fn on_news(&mut self, peer: PeerId, header: &TrustedHeader) {
        let may_be_ours =
            |base: &TrustedHeader| header.number < base.number || header.hash() == base.hash();
        if self.base().is_none_or(|base| !may_be_ours(base) && !self.is_from_future(header)) {
            self.witnesses.on_news(peer);
        }
    }

    /// Notes a header that `peer` has shown, if that is a named one and the header is from the future. Any stranger can
    /// replay a misdated header, and must not halt the chain with it.
    pub(super) fn note_if_early(&mut self, peer: PeerId, signed: &SignedHeader) {
        if self.witnesses.is_named(peer)
            && self.is_from_future(&signed.header)
            && self.known.validators.verify(signed.clone(), self.known.unix_ms).is_ok()
        {
            self.witnesses.on_early_header(peer, signed.header.number);
        }
    }

    /// Takes in the headers of this step. The first peer may have just restarted too, so unless its head is on time
    /// the node listens for others. It waits longer for the handovers that a peer's header needs.
    pub(crate) fn review_hearing(&mut self) {
        let after_base =
            |header: &&TrustedHeader| self.base().is_some_and(|it| it.number < header.number);
        let later = self.headers().window().rev().take_while(after_base);
        let highest = later
            .filter(|it| it.is_signed())
            .map(|it| Highest::heard(it))
            .find(|it| self.counts(it));
        if let Some(highest) = highest {
            self.raise_highest(highest);
        }
        if let Some(handover) = self.saved_handover() {
            self.raise_highest(handover);
        }
        let is_on_time = self.heard_head().is_some_and(|head| !self.is_from_future(head))
            && self.head_age() < self.hearing.late;
        let listening = match self.claims() {
            _ if is_on_time => Duration::ZERO,
            0 => LISTENING,
            _ => REPLY_TIMEOUT,
        };
        self.witnesses.review(listening, self.base().is_some_and(|base| base.number == 0));
    }

    /// Notes a submitted `header` that the node could not vote for. Its validators will send it again.
    pub(crate) fn on_barred(&mut self, header: &TrustedHeader) {
        if !self.may_be_replayed(header) {
            self.hearing.barred = Some(header.hash());
        }
    }

    /// Notes a submitted `header` whose parent is missing. It has not been checked, and so is not announced.
    pub(crate) fn on_parent_missing(&mut self, header: &TrustedHeader) {
        if self.hearing.wrong == Some(header.parent) {
            self.hearing.wrong = Some(header.hash());
        } else {
            // The validators themselves have gone on, so what they send next is what this node has missed.
            self.hearing.barred = None;
            self.raise_highest(Highest::refused(header));
        }
    }

    /// Notes a submitted `header` whose parent is not the base. If the validators are known to have signed that
    /// parent, they have gone on from it, and the base has lost.
    pub(crate) fn on_other_parent(&mut self, header: &TrustedHeader) {
        if self.known.equivocations.has_parent_of(header) {
            self.raise_highest(Highest::heard(header));
        }
    }

    /// Notes a submitted `header` with a wrong root. What was signed on top of it is not in the chain either.
    pub(crate) fn on_wrong_root(&mut self, header: &TrustedHeader) {
        self.hearing.wrong = Some(header.hash());
        self.hearing.highest.take_if(|it| it.is_refused && it.header.parent == header.hash());
    }
}
