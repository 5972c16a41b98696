//! No answer, no vote. A node that names peers writes a block that no header shows only after a witness that holds
//! its parent has answered for its number.
//!
//! A connection outlives a cut by many seconds, and a peer announces only its newest headers. An answer to a request
//! that was sent after the block came shows that the link was up then, and has the peer's block of that number if it had one.
//! journal/no-answer-no-vote.md has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{SignedHeader, Untrusted};
use larkspur_wire::{Encoding, PeerId, Raw, Request};
use serde::{Deserialize, Serialize};

use super::{CatchUp, Chain};
use crate::clock::TICK;

/// These requests are numbered from here, apart from all others.
const FIRST_ID: u64 = 1 << 60;

/// Whether a node would confirm the block after its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Voting {
    /// It would not: it lacks a state, or blocks that the validators have signed.
    #[default]
    Behind,
    /// It would not: it names peers, and has none to ask.
    NoWitness,
    /// It would, once a peer has answered.
    WithWitness,
    /// It would, at its operator's word.
    OperatorsWord,
    /// It would, since it names no peer.
    Alone,
}

/// What is asked for one submission.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Question {
    /// The number of the header that is wanted.
    pub number: u64,
    /// The hash of the block that the peer must hold for its answer to allow a vote.
    pub parent: B256,
    /// How many submissions came before it.
    pub serial: u64,
}

impl Question {
    /// The numbers of the requests for the header, and for its parent's.
    fn ids(self) -> [u64; 2] {
        [0, 1].map(|part| FIRST_ID + 2 * self.serial + part)
    }

    /// Whether the answer to this will do for `other`, which came no later.
    fn covers(self, other: Self) -> bool {
        self.number == other.number && self.serial >= other.serial
    }
}

/// The last question that a peer was asked. None has two open, so one that never answers is asked once.
#[derive(Debug)]
struct Asked {
    question: Question,
    at: Duration,
    /// Which of [`Question::ids`] it has yet to answer.
    owes: [bool; 2],
    /// The hash of the header that it showed for the number before.
    parent: Option<B256>,
}

impl Asked {
    fn is_open(&self) -> bool {
        self.owes.contains(&true)
    }

    fn has_answered(&self, question: Question) -> bool {
        !self.is_open() && self.question.covers(question)
    }
}

/// What each peer has been asked.
#[derive(Debug, Default)]
pub(super) struct Questions(BTreeMap<PeerId, Asked>);

impl Questions {
    pub(super) fn remove(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }
}

impl Chain {
    /// The parent that a witness must show, unless it has said that it has `reached` that block.
    fn parent_to_show(&self, question: Question, reached: u64) -> Option<B256> {
        let is_unsaid = reached < question.number.saturating_sub(1);
        (is_unsaid && self.witnesses.are_needed()).then_some(question.parent)
    }

    /// Whether `peer` has answered `question`, and holds the parent.
    fn vouches(&self, (peer, reached): (PeerId, u64), question: Question) -> bool {
        self.questions.0.get(&peer).is_some_and(|asked| {
            asked.has_answered(question)
                && self.parent_to_show(question, reached).is_none_or(|it| asked.parent == Some(it))
        })
    }

    /// The requests that put `question` to the witnesses. One that lacked the parent is asked again after a moment.
    pub(crate) fn ask(&mut self, question: Question) -> Vec<(PeerId, Raw)> {
        let now = self.witnesses.now();
        let mut requests = Vec::new();
        for (peer, reached) in self.witnesses.holders() {
            let must_wait = self.questions.0.get(&peer).is_some_and(|asked| {
                asked.is_open() || (asked.has_answered(question) && now < asked.at + TICK)
            });
            if must_wait || self.vouches((peer, reached), question) {
                continue;
            }
            let [id, parent_id] = question.ids();
            let request = |number, id| (peer, Request::header(number).encode(id, Encoding::Packed));
            let needs_parent = self.parent_to_show(question, reached).is_some();
            if needs_parent {
                requests.push(request(question.number - 1, parent_id));
            }
            requests.push(request(question.number, id));
            let asked = Asked { question, at: now, owes: [true, needs_parent], parent: None };
            self.questions.0.insert(peer, asked);
        }
        requests
    }

    /// The number of the header that a reply of `peer` with this `id` was asked for, if it answers a question.
    pub(crate) fn number_asked(&self, peer: PeerId, id: u64) -> Option<u64> {
        let Asked { question, owes, .. } = self.questions.0.get(&peer)?;
        let part = question.ids().iter().position(|it| *it == id).filter(|part| owes[*part])?;
        Some(question.number - part as u64)
    }

    /// Takes in the answer of `peer`: its `header` of that `number`, if it has one. An error means that it lied.
    pub(crate) fn on_answer(
        &mut self,
        peer: PeerId,
        number: u64,
        header: Option<SignedHeader>,
    ) -> Result<(), Untrusted> {
        let hash = header.as_ref().map(|signed| signed.header.hash());
        if let Some(header) = header {
            self.on_announced(peer, header)?;
        }
        let Some(asked) = self.questions.0.get_mut(&peer) else { return Ok(()) };
        let question = asked.question;
        if number == question.number {
            asked.owes[0] = false;
        } else {
            asked.owes[1] = false;
            asked.parent = hash;
        }
        if self.has_an_answer(question) {
            self.witnesses.end_operators_word();
        }
        Ok(())
    }

    fn has_an_answer(&self, question: Question) -> bool {
        self.witnesses.holders().any(|holder| self.vouches(holder, question))
    }

    /// Whether the block of `question` may not be written yet. At the operator's word it waits only for a witness that
    /// may yet answer, and only while it `may_wait`.
    pub(crate) fn lacks_an_answer(&self, question: Question, may_wait: bool) -> bool {
        if self.witnesses.has_operators_word() {
            return may_wait && self.expects_an_answer(question);
        }
        self.witnesses.are_needed() && !self.has_an_answer(question)
    }

    /// Whether some witness has yet to answer `question`, and does not still owe the answer for another number.
    pub(crate) fn expects_an_answer(&self, question: Question) -> bool {
        self.witnesses.holders().any(|(peer, _)| match self.questions.0.get(&peer) {
            Some(asked) if asked.is_open() => asked.question.number == question.number,
            asked => asked.is_none_or(|asked| !asked.has_answered(question)),
        })
    }

    /// Takes the operator's word that the chain has not gone past block `number`, if that is the base. Otherwise it
    /// returns the base's number. The word stands in for the witnesses' answers, and takes back nothing that is known.
    pub(crate) fn go_on_from(&mut self, number: u64) -> Result<Voting, Option<u64>> {
        let base = self.base().map(|base| base.number);
        if base != Some(number) {
            return Err(base);
        }
        self.witnesses.on_operators_word();
        Ok(self.voting())
    }

    pub(crate) fn voting(&self) -> Voting {
        match self.catch_up() {
            _ if !matches!(self.may_confirm(), Ok(()) | Err(super::Barred::NotHeard(_))) => {
                Voting::Behind
            }
            CatchUp::Behind(_) => Voting::Behind,
            _ if !self.witnesses.are_needed() => Voting::Alone,
            _ if self.witnesses.has_operators_word() => Voting::OperatorsWord,
            CatchUp::CaughtUp if self.witnesses.holders().next().is_some() => Voting::WithWitness,
            CatchUp::CaughtUp | CatchUp::NotHeard => Voting::NoWitness,
        }
    }
}
