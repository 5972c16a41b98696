//! Asking the witnesses for their header of a number, before the node votes for that number.
//!
//! A connection outlives a cut by many seconds, and a peer announces only its newest headers. An answer to a request
//! that was sent after the block came shows that the link was up then, and has the peer's block of that number if it had one.
//! journal/asking-before-voting.md has the reasons.

use std::collections::BTreeMap;

use larkspur_wire::{Encoding, PeerId, Raw, Request};

/// These requests are numbered from here, apart from all others.
const FIRST_ID: u64 = 1 << 60;

/// What is asked for one submission.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Question {
    /// The number of its block.
    pub number: u64,
    /// How many submissions came before it.
    pub serial: u64,
}

impl Question {
    fn id(self) -> u64 {
        FIRST_ID + self.serial
    }

    /// Whether the answer to this will do for `other`, which came no later.
    fn covers(self, other: Self) -> bool {
        self.number == other.number && self.serial >= other.serial
    }
}

/// What each peer has been asked. None has two questions open, so one that never answers is asked once.
#[derive(Debug, Default)]
pub(super) struct Questions {
    open: BTreeMap<PeerId, Question>,
    last_answered: BTreeMap<PeerId, Question>,
}

impl Questions {
    /// The request for `peer`, if one is to be sent now.
    pub(super) fn ask(&mut self, peer: PeerId, question: Question) -> Option<Raw> {
        if self.open.contains_key(&peer) || self.has_answered(peer, question) {
            return None;
        }
        self.open.insert(peer, question);
        Some(Request::header(question.number).encode(question.id(), Encoding::Packed))
    }

    /// The open question that `peer` was asked under this `id`.
    pub(super) fn with_id(&self, peer: PeerId, id: u64) -> Option<Question> {
        self.open.get(&peer).copied().filter(|question| question.id() == id)
    }

    pub(super) fn on_answer(&mut self, peer: PeerId) {
        if let Some(question) = self.open.remove(&peer) {
            self.last_answered.insert(peer, question);
        }
    }

    pub(super) fn has_answered(&self, peer: PeerId, question: Question) -> bool {
        self.last_answered.get(&peer).is_some_and(|last| last.covers(question))
    }

    /// Whether `peer` has yet to answer, and does not still owe the answer for another number.
    pub(super) fn may_yet_answer(&self, peer: PeerId, question: Question) -> bool {
        !self.has_answered(peer, question)
            && self.open.get(&peer).is_none_or(|open| open.number == question.number)
    }

    pub(super) fn remove(&mut self, peer: PeerId) {
        self.open.remove(&peer);
        self.last_answered.remove(&peer);
    }
}
