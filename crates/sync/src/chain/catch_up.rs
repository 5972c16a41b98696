//! Whether a node has caught up with the validators. This is the only place that decides it, for signing,
//! for confirming and for the first read.
//!
//! A node *votes* when a block is made from its folder, and when it confirms a block that nothing shows to be in
//! the chain. Its disk may be an old copy. So it does not vote for a number that it knows the validators to have
//! passed, and if it has [witnesses](super::witnesses), only while one vouches for its chain. A stale root does not keep it from voting: a
//! chain that has stood still must be able to go on.

use std::collections::BTreeSet;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Header, SignedHeader, TrustedHeader};
use larkspur_store::Highest;
use larkspur_wire::PeerId;

use super::{Chain, Offer, Witnesses};
use crate::config::{Config, LATE_ROOTS, LISTENING, REPLY_TIMEOUT};

/// How a node stands to the validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUp {
    /// It knows of no block after its own.
    CaughtUp,
    /// The validators have got as far as this number, and it has not.
    Behind(u64),
    /// It has only just started, or none of its witnesses vouches for its chain.
    NotHeard,
}

/// What a node has heard of how far the validators have got.
#[derive(Debug)]
pub(super) struct Hearing {
    /// The age from which a head is too late to end the listening.
    late: Duration,
    /// Whether it has listened to its peers since its start, or has none to listen to.
    has_listened: bool,
    /// When it first met a peer that can know more than this node has told it.
    informed_at: Option<Duration>,
    /// The peers that have said what they hold.
    pub have_offered: BTreeSet<PeerId>,
    /// When the store was first opened, in Unix time.
    opened_ms: Option<u64>,
    /// It is kept even while it does not [count](Chain::counts), since our clock may be what is wrong.
    highest: Option<Highest>,
    /// The hash of the last submitted header that has a wrong root, or descends from one that has.
    wrong: Option<B256>,
    /// The highest signed header that has been taken in, even if the window has no place for it.
    pub top: Option<TrustedHeader>,
}

impl Hearing {
    pub(super) fn new(config: &Config, witnesses: &Witnesses) -> Self {
        Self {
            late: config.network.root_interval * LATE_ROOTS,
            has_listened: !witnesses.are_needed(),
            informed_at: None,
            have_offered: BTreeSet::new(),
            opened_ms: None,
            highest: None,
            wrong: None,
            top: None,
        }
    }
}

impl Chain {
    /// The verdict.
    pub(crate) fn catch_up(&self) -> CatchUp {
        let reached = self.highest().map_or(0, |highest| highest.number()).max(self.floor());
        let reached = reached.max(self.witnesses.reached_by_another_clock());
        if self.base().is_none_or(|base| base.number < reached)
            || self.base().is_some_and(|base| self.is_abandoned(base))
        {
            return CatchUp::Behind(reached);
        }
        let is_vouched_for = self.witnesses.does_one_vouch()
            && self.base().is_some_and(|base| !self.is_outclaimed(base.number));
        let may_vote =
            is_vouched_for || !self.witnesses.are_needed() || self.witnesses.has_operators_word();
        if may_vote && self.has_listened() { CatchUp::CaughtUp } else { CatchUp::NotHeard }
    }

    /// The history of validators is kept beside the store, and so outlasts a restore of that.
    fn saved_handover(&self) -> Option<Highest> {
        let validators = &self.known.validators;
        let last = validators.handovers_from(validators.newest_epoch().saturating_sub(1)).last()?;
        Some(Highest { heard_number: 0, ..Highest::heard(last) })
    }

    /// Whether `header` is the highest header or the anchor, or parent hashes lead to it from there.
    pub(crate) fn is_shown(&self, header: &TrustedHeader) -> bool {
        self.shown_hash(header.number) == Some(header.hash())
    }

    /// The same, unless that highest header was only submitted or is a saved handover. Those may be of a second chain.
    pub(crate) fn is_shown_by_peers(&self, header: &TrustedHeader) -> bool {
        self.highest().is_some_and(|it| it.heard_number == it.header.number)
            && self.is_shown(header)
    }

    /// Whether `header` is higher than any that has been taken in, and is trusted as evidence.
    pub(super) fn is_above_top(&self, header: &Header) -> bool {
        !self.is_from_future(header)
            && self.hearing.top.as_ref().is_none_or(|top| header.number > top.number)
    }

    pub(super) fn note_if_top(&mut self, header: &TrustedHeader) {
        if self.is_above_top(header) {
            self.hearing.top = Some(header.clone());
        }
    }

    pub(super) fn has_been_opened(&self) -> bool {
        self.hearing.opened_ms.is_some()
    }

    pub(super) fn has_listened(&self) -> bool {
        self.hearing.has_listened
    }

    pub(super) fn stop_listening(&mut self) {
        self.hearing.has_listened = true;
    }

    pub(super) fn on_informed_peer(&mut self) {
        self.hearing.informed_at.get_or_insert(self.witnesses.now());
    }

    /// Takes in what `peer` holds. It cannot have got from us what it says first.
    pub(crate) fn on_offer(&mut self, peer: PeerId, offer: &Offer) {
        self.witnesses.on_offer(peer, offer);
        if self.hearing.have_offered.insert(peer) && *offer != Offer::default() {
            self.on_informed_peer();
        }
    }

    /// For how long the store has been open without a word from a peer, if one is needed.
    pub(crate) fn unheard_for(&self) -> Option<Duration> {
        let opened_ms = self.hearing.opened_ms.filter(|_| !self.has_listened())?;
        Some(Duration::from_millis(self.known.unix_ms.saturating_sub(opened_ms)))
    }

    /// The header that must be reached before the first read, once there is one.
    pub(crate) fn head_to_reach(&self) -> Option<Header> {
        let is_fresh = |it: &Header| self.freshness.admits(it, self.known.unix_ms);
        let heard = **self.heard_head().filter(|head| self.has_listened() && is_fresh(head))?;
        let is_ahead = |it: &Header| it.number > heard.number && is_fresh(it);
        Some(self.highest().map(|highest| highest.header).filter(is_ahead).unwrap_or(heard))
    }

    /// How far the validators are known to have got, if that is past the base.
    pub(super) fn highest(&self) -> Option<Highest> {
        self.hearing.highest.filter(|highest| self.counts(highest))
    }

    /// A header from the future is not trusted yet, unless it is a handover. One from before a restart of the network no longer is.
    fn counts(&self, highest: &Highest) -> bool {
        let header = &highest.header;
        self.base().is_some_and(|base| {
            highest.number() > base.number
                && (!self.is_from_future(header) || self.is_known_handover(header))
                && self.known.validators.follows_from_file(header)
                && !self.known.validators.conflicts_with_a_handover(header)
        })
    }

    fn is_known_handover(&self, header: &Header) -> bool {
        self.known.validators.handovers_from(header.epoch).first().is_some_and(|it| **it == *header)
    }

    fn raise_highest(&mut self, new: Highest) {
        let order = |it: &Highest| (it.number(), it.header.number);
        if !self.counts(&new) {
            return;
        }
        let old = self.highest().unwrap_or(new);
        let higher = if order(&old) < order(&new) { new } else { old };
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
            self.on_informed_peer();
        }
    }

    /// Notes a header that `peer` has shown, if that is a witness and the header is from the future. Any stranger can
    /// replay a misdated header, and must not halt the chain with it.
    pub(super) fn note_if_early(&mut self, peer: PeerId, signed: &SignedHeader) {
        if self.witnesses.contains(peer)
            && self.is_from_future(&signed.header)
            && self.known.validators.verify(signed.clone(), self.known.unix_ms).is_ok()
        {
            self.witnesses.on_early_header(peer, signed.header.number);
        }
    }

    /// Takes in the headers of this step. The first peer may have just restarted too, so unless its head is on time
    /// the node listens for others. It waits longer for the handovers that a peer's header needs.
    pub(crate) fn review_hearing(&mut self) {
        let newest = self.headers().window().rfind(|it| it.is_signed() && !self.is_from_future(it));
        for header in [self.hearing.top.clone(), newest.cloned()].into_iter().flatten() {
            self.raise_highest(Highest::heard(&header));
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
        let now = self.witnesses.now();
        // A node that names no peer may be all that there is of its network.
        self.hearing.has_listened |=
            self.hearing.informed_at.is_some_and(|at| now >= at + listening)
                || (!self.witnesses.are_named() && now >= LISTENING);
    }

    /// Notes a submitted `header` whose parent is missing. It has not been checked, and so is not announced.
    pub(crate) fn on_parent_missing(&mut self, header: &TrustedHeader) {
        if self.hearing.wrong == Some(header.parent) {
            self.hearing.wrong = Some(header.hash());
        } else {
            self.note_links(&[**header]);
            self.raise_highest(Highest::refused(header));
        }
    }

    /// Notes a submitted `header` whose parent is not the base. That shows a second chain, unless the parent has a wrong root.
    pub(crate) fn on_other_parent(&mut self, header: &TrustedHeader) {
        if self.hearing.wrong == Some(header.parent) {
            self.hearing.wrong = Some(header.hash());
        } else {
            self.raise_highest(Highest::heard(header));
            self.check_against_anchor(header);
        }
    }

    /// Notes a submitted `header` with a wrong root. What was signed on top of it is not in the chain either.
    pub(crate) fn on_wrong_root(&mut self, header: &TrustedHeader) {
        self.hearing.wrong = Some(header.hash());
        self.hearing.highest.take_if(|it| it.is_refused && it.header.parent == header.hash());
    }
}
