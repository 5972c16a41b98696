//! No answer, no vote, and only a hash is an answer. A node writes a new block only after a [witness](super::witnesses)
//! has been asked since that block came, and has shown that its own chain ends at the block's parent or has the block.
//!
//! A connection outlives a cut by many seconds, so only such an answer shows that the link was up. Between blocks the
//! witnesses are asked about the node's own block, which decides whether a key may sign the next.
//! journal/only-a-hash-is-an-answer.md has the reasons.

use larkspur_chain::{BlockRef, SignedHeader, TrustedHeader, Untrusted};
use larkspur_wire::{Credentials, PeerId, Raw, Tip};
use serde::{Deserialize, Serialize};

use super::witnesses::{Answer, Question};
use super::{Barred, CatchUp, Chain};

/// Whether a node would confirm the block after its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Voting {
    /// It would not: it lacks a state or blocks that the validators have signed, or has halted.
    #[default]
    Behind,
    /// It would not: none of the peers that must answer has shown that its chain ends at this node's block.
    NoWitness,
    /// It would, once a peer has answered.
    WithWitness,
    /// It would, at its operator's word.
    OperatorsWord,
    /// It would, since it names no peer.
    Alone,
}

/// Where this node's chain ends, for the threads that answer peers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tips {
    usual: Tip,
    /// The highest header, if it is dated in the future. The node applies that block only once it has a child, and
    /// validators may also replace it. So the header is the tip only for a peer that asks about its child.
    early: Option<BlockRef>,
    pub credentials: Option<Credentials>,
}

impl Tips {
    /// The answer to a peer that would vote for block `number`.
    pub(super) fn for_block(self, number: u64) -> Tip {
        let early = self.early.filter(|early| number.checked_sub(1) == Some(early.number));
        early.map_or(self.usual, Tip::At)
    }
}

/// What this node answers.
impl Chain {
    /// Publishes where this node's chain ends. A `pending` block is one that it is about to confirm, so no peer may be
    /// told that the number is free.
    pub(crate) fn publish_tip(&self, pending: Option<&TrustedHeader>) {
        let may_answer =
            self.has_been_opened() && !self.known.standing.follows_source && !self.is_halted();
        let mut tips = Tips::default();
        if may_answer {
            let credentials = Some(self.witnesses.own_credentials());
            tips = Tips { usual: self.tip(pending), early: self.early_tip(), credentials };
        }
        self.reader.publish_tips(tips);
    }

    fn early_tip(&self) -> Option<BlockRef> {
        self.base()?;
        let newest = self.headers().newest().filter(|it| self.is_from_future(it))?;
        let is_highest = newest.number >= self.highest_unverified()
            && self.highest_known().is_none_or(|end| newest.number > end.number);
        is_highest.then(|| newest.block_ref())
    }

    fn highest_unverified(&self) -> u64 {
        self.claimed_by_witnesses().max(self.witnesses.reached_by_another_clock())
    }

    fn tip(&self, pending: Option<&TrustedHeader>) -> Tip {
        let network = self.known.validators.network();
        let file = network.epoch();
        let end = self.highest_known();
        let is_at_restart = end.is_none_or(|end| Some(end.hash) == file.restarted_from);
        if self.highest_unverified() > end.map_or(0, |end| end.number) {
            return Tip::Unknown;
        }
        let pending = pending.filter(|header| end.is_some_and(|end| end.hash == header.parent));
        match (end, pending) {
            (_, Some(pending)) => Tip::At(pending.block_ref()),
            _ if file.restarted_from.is_some() && is_at_restart => match self.base() {
                Some(_) => Tip::Restarted(file.handover),
                None => Tip::Empty(file.handover),
            },
            // A node without a chain of its own knows only what its peers have told it.
            (Some(end), _) if self.base().is_some() => Tip::At(end),
            (None, _) if self.base().is_none() => Tip::Empty(network.genesis_hash()),
            _ => Tip::Unknown,
        }
    }

    /// The highest block that is known to be in the chain.
    fn highest_known(&self) -> Option<BlockRef> {
        let highest = self.highest().and_then(|highest| match highest.is_refused {
            true => highest.header.parent_ref(),
            false => Some(BlockRef { number: highest.header.number, hash: highest.header.hash() }),
        });
        let own = self.known.anchor().or(self.hearing.top.as_ref()).map(TrustedHeader::block_ref);
        // Of two blocks with one number, the node's own counts.
        highest.into_iter().chain(own).max_by_key(|block| block.number)
    }

    /// The highest number of a header that a witness has shown, and whose validators this node does not know. Those of
    /// strangers do not count, since anybody can make one up.
    fn claimed_by_witnesses(&self) -> u64 {
        let peers = self.claims.peers().into_iter().filter(|peer| self.witnesses.contains(*peer));
        let claims = peers.filter_map(|peer| self.claims.header(peer));
        claims.map(|signed| signed.header.number).max().unwrap_or(0)
    }
}

/// What this node asks, and what it makes of the answers.
impl Chain {
    /// The question for a submitted `header`. No request that has been sent so far can answer it.
    pub(crate) fn question_about(&self, header: &TrustedHeader) -> Question {
        Question {
            parent: BlockRef { number: header.number.saturating_sub(1), hash: header.parent },
            block: Some(header.hash()),
            first_id: self.witnesses.next_id(),
        }
    }

    /// The requests that are due: about the block that is `submitted`, or else about the base.
    pub(crate) fn ask(&mut self, submitted: Option<Question>) -> Vec<(PeerId, Raw)> {
        let base = self.base().filter(|_| !matches!(self.catch_up(), CatchUp::Behind(_)));
        let standing =
            base.map(|base| Question { parent: base.block_ref(), block: None, first_id: 0 });
        submitted.or(standing).map_or(Vec::new(), |question| self.witnesses.ask(question))
    }

    /// Takes in a reply of `peer`: its `tip` and `credentials`, and its `header` of that `number` if it has one. An error means that it lied.
    pub(crate) fn on_answer(
        &mut self,
        peer: PeerId,
        number: u64,
        tip: Tip,
        credentials: Option<Credentials>,
        header: Option<SignedHeader>,
    ) -> Result<(), Untrusted> {
        let shown = header.as_ref().map(|signed| signed.header);
        if let Some(header) = header {
            self.on_announced(peer, header)?;
        }
        if let Some((question, answer)) =
            self.witnesses.on_reply(peer, number, tip, credentials, shown.as_ref())
        {
            let agrees = self.agrees(&question, &answer);
            if agrees
                && let Tip::At(tip) = answer.tip
                && let Some(base) = self.base().map(|base| **base)
            {
                self.witnesses.origins_mut().on_agreement(tip.number, &base);
            }
            // An answer from before a witness came may also be from before that witness lost its store.
            let allow_a_vote =
                agrees && self.is_vouched_for(&self.witnesses.since_last_arrival(question));
            if allow_a_vote && !self.witnesses.have_all_forgotten() {
                self.witnesses.accept_all();
            }
            let vouches = allow_a_vote || (agrees && answer.counts_alone);
            self.witnesses.on_verdict(peer, vouches);
            if vouches {
                self.on_informed_peer();
            }
        }
        Ok(())
    }

    /// Whether `answer` shows by hash that its sender's chain ends at the parent, or goes on as this node knows it to.
    fn agrees(&self, question: &Question, answer: &Answer) -> bool {
        let Question { parent, block, .. } = *question;
        let network = self.known.validators.network();
        let file = network.epoch();
        let block = block.map(|hash| BlockRef { number: question.number(), hash });
        let is_shown = |block: BlockRef| self.shown_hash(block.number) == Some(block.hash);
        match answer.tip {
            _ if block.is_some() && answer.next == block => true,
            Tip::At(tip) if tip == parent || Some(tip) == block => true,
            Tip::At(tip) if tip.number <= parent.number => false,
            Tip::At(tip) => match block {
                Some(block) => is_shown(block) && is_shown(tip),
                None => self.headers().get(tip.number).is_some_and(|it| it.hash() == tip.hash),
            },
            Tip::Empty(genesis) if genesis == network.genesis_hash() => parent.number == 0,
            Tip::Restarted(handover) | Tip::Empty(handover) => {
                handover == file.handover && file.restarted_from == Some(parent.hash)
            }
            Tip::Unknown => false,
        }
    }

    /// Whether the answers to `question` allow a vote. A witness that is empty, or [may have a copy](super::origins) of a
    /// stale chain, counts only if all witnesses agree. That is how a new network begins.
    fn is_vouched_for(&self, question: &Question) -> bool {
        let (answers, are_all) = self.witnesses.answers_to(question);
        let agrees = |answer: &Answer| self.agrees(question, answer);
        answers.iter().filter(|answer| answer.counts_alone).any(agrees)
            || (are_all && answers.iter().all(agrees))
    }

    /// Whether a witness has shown a header after block `number` that this node cannot verify, as after a restart of the
    /// network that it has missed.
    pub(super) fn is_outclaimed(&self, number: u64) -> bool {
        self.claimed_by_witnesses() > number
    }

    /// Whether the block of `question` may be written. At the operator's word it waits only for a witness that may yet
    /// answer, and only while it `may_wait`.
    pub(crate) fn has_answer(&self, question: &Question, may_wait: bool) -> bool {
        if self.witnesses.has_operators_word() {
            return !may_wait || !self.expects_an_answer(question);
        }
        let is_answered =
            self.is_vouched_for(question) && !self.is_outclaimed(question.parent.number);
        self.has_listened() && (!self.witnesses.are_needed() || is_answered)
    }

    /// Whether some witness may yet answer `question`.
    pub(crate) fn expects_an_answer(&self, question: &Question) -> bool {
        self.witnesses.expect_an_answer(question)
    }

    /// Takes the operator's word that the chain has not gone past block `number`, if that is the base. Otherwise it
    /// returns the base's number. The word stands in for the witnesses' answers, and takes back nothing that is known.
    pub(crate) fn go_on_from(&mut self, number: u64) -> Result<Voting, Option<u64>> {
        let base = self.base().map(|base| base.number);
        if base != Some(number) {
            return Err(base);
        }
        self.witnesses.on_operators_word();
        self.stop_listening();
        Ok(self.voting())
    }

    pub(crate) fn voting(&self) -> Voting {
        match self.may_confirm() {
            Err(barred) if !matches!(barred, Barred::NotHeard(_)) => Voting::Behind,
            _ if !self.witnesses.are_needed() => Voting::Alone,
            _ if self.witnesses.has_operators_word() => Voting::OperatorsWord,
            Ok(()) => Voting::WithWitness,
            Err(_) => Voting::NoWitness,
        }
    }
}
