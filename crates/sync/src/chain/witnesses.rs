//! The *witnesses*: the peers that may answer for a vote, what each has been asked, and what each has answered.
//!
//! A witness is a peer that the operator or the network file names, so the handshake has proved who it is. A node that
//! names none has the peers that it remembered at its start, until one of those has vouched for its block.
//! No two questions have one id. An answer lapses with its connection, and when this node is paused.
//! [`questions`](super::questions) says what an answer shows.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, Header};
use larkspur_store::Origin;
use larkspur_wire::{Credentials, Encoding, PeerId, Raw, Request, Tip};

use super::Offer;
use super::origins::Origins;
use crate::clock::{Clock, TICK};
use crate::config::{ANSWER_WAIT, Config};

/// These requests are numbered from here, apart from all others.
const FIRST_ID: u64 = 1 << 60;

/// While no witness vouches and no block waits, each is asked this often.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Whether the chain ends at `parent`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Question {
    pub parent: BlockRef,
    /// The hash of the submitted child of `parent`, if one waits for the answer.
    pub block: Option<B256>,
    /// Only the answer to a request with this id or a later one counts.
    pub first_id: u64,
}

impl Question {
    pub(super) fn number(&self) -> u64 {
        self.parent.number.saturating_add(1)
    }
}

/// What a witness has said.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Answer {
    pub tip: Tip,
    /// Its header with the number after the question's parent.
    pub next: Option<BlockRef>,
    /// Whether it counts without the answers of the other witnesses.
    pub counts_alone: bool,
}

/// A question that a witness has been sent. One without lark/4 gets two requests: for the next header, and for the parent's.
#[derive(Debug)]
struct Asked {
    question: Question,
    id: u64,
    /// Which of the requests with `id` and `id + 1` it has yet to answer.
    owes: [bool; 2],
    answer: Answer,
}

#[derive(Debug, Default)]
struct Witness {
    node: B256,
    speaks_lark_4: bool,
    /// The last that it has given.
    credentials: Option<Credentials>,
    /// What stands in for those without lark/4: whether its first `Holding`, which comes before it can have joined
    /// over this connection, named a state or blocks, or it has brought news since.
    came_with_chain: Option<bool>,
    /// Whether this node could vote at some time since the witness came with its present store.
    is_accepted: bool,
    /// Its last `Holding`.
    offer: Offer,
    /// Whether it has said on this connection that it is joining, or answered that it is empty.
    was_empty: bool,
    /// The number of the last signed header that it showed from our future.
    early_header: Option<u64>,
    /// When it was last asked, and the question if it still owes the answer.
    asked_at: Option<Duration>,
    open: Option<Asked>,
    /// The last question that it has answered, unless it has let a later one pass its deadline.
    answered: Option<Asked>,
    has_missed_deadline: bool,
    /// Whether that answer vouched for the block that it was about.
    vouches: bool,
    /// Whether any answer has, since it came. One that is asked just after a new block may not have that block yet.
    has_vouched: bool,
    /// Whether it has been there since before the operator's word, which may be meant for the time after it has gone.
    precedes_word: bool,
}

impl Witness {
    fn answer_to(&self, question: &Question, origins: &Origins) -> Option<Answer> {
        let answered = self.answered.as_ref().filter(|it| it.id >= question.first_id)?;
        let counts_alone = match answered.answer.tip {
            Tip::Empty(_) => false,
            // No node can join at block 0, so this one is beginning the network too.
            Tip::At(tip) if tip.number == 0 && self.is_new(origins) => true,
            _ => self.is_accepted || self.has_own_chain(origins),
        };
        let answer = Answer { counts_alone, ..answered.answer };
        (answered.question.parent == question.parent).then_some(answer)
    }

    /// Whether nothing shows that it has been in a running network.
    fn is_new(&self, origins: &Origins) -> bool {
        origins.store_of(self.node).is_none()
            && self.credentials.is_none_or(|it| !it.is_vouched_for)
    }

    /// Whether its chain is more than a copy of a stale one.
    fn has_own_chain(&self, origins: &Origins) -> bool {
        let is_recorded = origins.store_of(self.node).is_some();
        // Whoever has vouched for it since may be as far behind as this node.
        if self.was_empty && !is_recorded {
            return false;
        }
        if self.speaks_lark_4 {
            return self.credentials.is_some_and(|it| origins.counts(self.node, it));
        }
        // A release cannot open a later one's store, so a peer whose store is recorded has lost it.
        self.came_with_chain == Some(true) && !is_recorded
    }

    /// Whether it can vote itself. An earlier release does not say, and is given the benefit of the doubt.
    fn can_vote(&self, origins: &Origins) -> bool {
        self.credentials.map_or_else(|| self.has_own_chain(origins), |it| it.can_vote)
    }

    fn forget_answer(&mut self) {
        self.open = None;
        self.answered = None;
        self.vouches = false;
        self.has_vouched = false;
        self.precedes_word = false;
    }

    /// Where the chain of a peer without lark/4 ends, if it has shown `parent` and no later header. It can show no
    /// header of block 0, which is not signed, and none of a block that it has only joined or healed to.
    fn announced_tip(&self, asked: &Asked, parent: Option<BlockRef>, genesis: B256) -> Tip {
        let newest_block = self.offer.blocks.as_ref().map(|blocks| *blocks.end());
        let newest = self.offer.newest_root().max(newest_block);
        let has_state = self.offer.roots.is_some() || self.offer.state_bytes.is_some();
        let is_of_block_1 = asked.question.parent.number == 0;
        match parent {
            _ if asked.answer.next.is_some() || newest >= Some(asked.question.number()) => {
                Tip::Unknown
            }
            Some(parent) if has_state || newest.is_some() => Tip::At(parent),
            None if is_of_block_1 && has_state => Tip::At(asked.question.parent),
            None if is_of_block_1 && self.was_empty => Tip::Empty(genesis),
            _ => Tip::Unknown,
        }
    }
}

/// The connected witnesses.
#[derive(Debug)]
pub(crate) struct Witnesses {
    /// How many nodes are witnesses, connected or not. With none, the node votes alone.
    count: usize,
    are_remembered: bool,
    genesis: B256,
    peers: BTreeMap<PeerId, Witness>,
    origins: Origins,
    next_id: u64,
    /// What that was when the last witness came.
    arrival_id: u64,
    /// Whether the operator's word stands in for their answers.
    has_operators_word: bool,
    now: Duration,
}

impl Witnesses {
    pub(super) fn new(config: &Config) -> Self {
        let are_remembered = config.named_peers == 0;
        let count = if are_remembered { config.remembered_peers } else { config.named_peers };
        Self {
            count: if config.network.validators.is_empty() { 0 } else { count },
            are_remembered,
            genesis: config.network.genesis_hash(),
            peers: BTreeMap::new(),
            origins: Origins::default(),
            next_id: FIRST_ID,
            arrival_id: FIRST_ID,
            has_operators_word: false,
            now: Duration::ZERO,
        }
    }

    pub(super) fn now(&self) -> Duration {
        self.now
    }

    /// Whether the node may vote only on an answer, or at its operator's word.
    pub(crate) fn are_needed(&self) -> bool {
        self.count > 0
    }

    /// Whether the operator or the network file names them.
    pub(super) fn are_named(&self) -> bool {
        self.are_needed() && !self.are_remembered
    }

    pub(super) fn contains(&self, peer: PeerId) -> bool {
        self.are_needed() && self.peers.contains_key(&peer)
    }

    pub(super) fn next_id(&self) -> u64 {
        self.next_id
    }

    /// A gap in either clock may be a pause, or a machine that is resumed from an image of its memory.
    pub(super) fn set_time(&mut self, clock: &Clock) {
        self.now = clock.now();
        if clock.gap().is_some() {
            self.has_operators_word = false;
            for witness in self.peers.values_mut() {
                witness.forget_answer();
                witness.asked_at = None;
            }
        }
        for witness in self.peers.values_mut().filter(|witness| witness.open.is_some()) {
            if witness.asked_at.is_some_and(|at| self.now >= at + ANSWER_WAIT) {
                witness.forget_answer();
                witness.has_missed_deadline = true;
            }
        }
    }

    /// Notes that `peer`, which has just connected, is a witness.
    pub(crate) fn add(&mut self, peer: PeerId, node: B256, speaks_lark_4: bool) {
        if self.are_needed() {
            let is_accepted = self.has_operators_word;
            self.peers
                .insert(peer, Witness { node, speaks_lark_4, is_accepted, ..Witness::default() });
            self.arrival_id = self.next_id;
        }
    }

    pub(super) fn remove(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    pub(super) fn on_offer(&mut self, peer: PeerId, offer: &Offer) {
        if let Some(witness) = self.peers.get_mut(&peer) {
            witness.offer = offer.clone();
            witness.came_with_chain.get_or_insert(*offer != Offer::default());
        }
    }

    pub(crate) fn on_joining(&mut self, peer: PeerId) {
        if let Some(witness) = self.peers.get_mut(&peer) {
            witness.was_empty = true;
        }
    }

    pub(super) fn origins_mut(&mut self) -> &mut Origins {
        &mut self.origins
    }

    /// What the store must keep.
    pub(super) fn origin(&self) -> &Origin {
        self.origins.record()
    }

    /// What this node says of itself when it answers.
    pub(super) fn own_credentials(&self) -> Credentials {
        let Origin { born_ms, is_vouched_for, .. } = *self.origin();
        let has_answer = self.does_one_vouch() && self.peers.values().all(|it| it.is_accepted);
        let can_vote = has_answer || self.has_operators_word || !self.are_needed();
        Credentials { born_ms, is_vouched_for, can_vote }
    }

    /// The same `question`, to which only answers count that were asked for after all the connected witnesses had come.
    pub(super) fn since_last_arrival(&self, question: Question) -> Question {
        Question { first_id: question.first_id.max(self.arrival_id), ..question }
    }

    /// Notes that this node's chain is the network's. Whatever the connected witnesses have forgotten is then in it.
    pub(super) fn accept_all(&mut self) {
        for witness in self.peers.values_mut() {
            witness.is_accepted = true;
        }
        self.record_stores();
    }

    /// Whether every witness has lost its recorded store, and cannot vote. Were they accepted, this node would say
    /// that it can vote, and they would vouch for themselves through it.
    pub(super) fn have_all_forgotten(&self) -> bool {
        self.peers.values().all(|witness| {
            let stores = witness.credentials.zip(self.origins.store_of(witness.node));
            stores.is_some_and(|(now, recorded)| now.born_ms != recorded && !now.can_vote)
        })
    }

    fn record_stores(&mut self) {
        for witness in self.peers.values().filter(|it| it.is_accepted && !self.are_remembered) {
            if witness.credentials.is_some() || !witness.speaks_lark_4 {
                self.origins.set_store_of(witness.node, witness.credentials.map(|it| it.born_ms));
            }
        }
    }

    /// Notes that `peer` has shown a signed header with this `number`, which is dated in our future.
    pub(super) fn on_early_header(&mut self, peer: PeerId, number: u64) {
        if let Some(witness) = self.peers.get_mut(&peer) {
            witness.early_header = Some(number);
        }
    }

    /// How far a witness has followed such headers. It may be our clock that is wrong.
    pub(super) fn reached_by_another_clock(&self) -> u64 {
        let reached = |witness: &Witness| witness.early_header.min(witness.offer.newest_root());
        self.peers.values().filter_map(reached).max().unwrap_or(0)
    }

    pub(super) fn has_operators_word(&self) -> bool {
        self.has_operators_word
    }

    pub(super) fn on_operators_word(&mut self) {
        self.has_operators_word = self.are_named();
        for witness in self.peers.values_mut() {
            witness.precedes_word = witness.has_vouched;
        }
        self.origins.on_vouched_for();
        self.accept_all();
        self.release_remembered();
    }

    /// Notes that `peer` has shown a trusted header that it cannot have got from us.
    pub(super) fn on_news(&mut self, peer: PeerId) {
        if let Some(witness) = self.peers.get_mut(&peer) {
            witness.came_with_chain = Some(true);
            self.has_operators_word = false;
        }
    }

    /// A node that names no peer needs to know only that its disk is no old copy. It then goes on whatever its visitors do.
    fn release_remembered(&mut self) {
        if self.are_remembered {
            self.count = 0;
        }
    }

    /// Whether the last answer of some witness has vouched for this node's chain.
    pub(super) fn does_one_vouch(&self) -> bool {
        self.peers.values().any(|witness| witness.vouches)
    }

    /// The answers to `question`, and whether every witness has given one.
    pub(super) fn answers_to(&self, question: &Question) -> (Vec<Answer>, bool) {
        let answers = Vec::from_iter(
            self.peers.values().filter_map(|it| it.answer_to(question, &self.origins)),
        );
        let are_all = answers.len() >= self.count;
        (answers, are_all)
    }

    /// Whether some witness that has kept its deadlines has yet to answer `question`.
    pub(super) fn expect_an_answer(&self, question: &Question) -> bool {
        let may_answer = |it: &Witness| {
            !it.has_missed_deadline && it.answer_to(question, &self.origins).is_none()
        };
        self.are_needed() && self.peers.values().any(may_answer)
    }

    /// The requests that are due for `question`. No witness has two questions open.
    pub(super) fn ask(&mut self, question: Question) -> Vec<(PeerId, Raw)> {
        let interval = match question.block {
            Some(_) => TICK,
            None if self.does_one_vouch() => ANSWER_WAIT,
            None => RETRY_INTERVAL,
        };
        // A node that has just joined must not wait to be vouched for, since the witness that can do so may go.
        let is_urgent = question.block.is_some() || !self.does_one_vouch();
        let mut requests = Vec::new();
        if !self.are_needed() {
            return requests;
        }
        for (&peer, witness) in &mut self.peers {
            let is_new = is_urgent && witness.answer_to(&question, &self.origins).is_none();
            // Nor must a witness that has just come wait to be accepted.
            let is_outdated = witness.answered.as_ref().is_some_and(|it| it.id < self.arrival_id);
            let is_due = is_new
                || is_outdated
                || witness.asked_at.is_none_or(|at| self.now >= at + interval);
            if witness.open.is_some() || !is_due {
                continue;
            }
            let id = self.next_id;
            self.next_id += 2;
            let mut send =
                |request: Request, id| requests.push((peer, request.encode(id, Encoding::Packed)));
            if witness.speaks_lark_4 {
                send(Request::GetTip { number: question.number(), bytes: 0 }, id);
            } else {
                send(Request::header(question.number()), id);
                send(Request::header(question.parent.number), id + 1);
            }
            let owes = [true, !witness.speaks_lark_4];
            witness.open = Some(Asked { question, id, owes, answer: Answer::default() });
            witness.asked_at = Some(self.now);
        }
        requests
    }

    /// Whether `id` may be that of a question to `peer`. An honest answer can come after its deadline.
    pub(crate) fn has_asked(&self, peer: PeerId, id: u64) -> bool {
        self.peers.contains_key(&peer) && (FIRST_ID..self.next_id).contains(&id)
    }

    /// The number of the header that `peer` still owes under `id`.
    pub(crate) fn number_owed(&self, peer: PeerId, id: u64) -> Option<u64> {
        let asked = self.peers.get(&peer)?.open.as_ref()?;
        let part = id.checked_sub(asked.id)?;
        let is_owed = part < 2 && asked.owes[part as usize];
        is_owed.then(|| asked.question.number() - part)
    }

    /// Takes in a reply that `peer` owed for the header with this `number`. Returns the question, once all of it is answered.
    pub(super) fn on_reply(
        &mut self,
        peer: PeerId,
        number: u64,
        tip: Tip,
        credentials: Option<Credentials>,
        header: Option<&Header>,
    ) -> Option<(Question, Answer)> {
        let witness = self.peers.get_mut(&peer)?;
        let mut asked = witness.open.take()?;
        let shown = header.map(|header| BlockRef { number, hash: header.hash() });
        if number == asked.question.number() {
            asked.owes[0] = false;
            asked.answer.next = shown;
            if witness.speaks_lark_4 {
                asked.answer.tip = tip;
                witness.was_empty |= matches!(tip, Tip::Empty(_));
            }
        } else {
            asked.owes[1] = false;
            asked.answer.tip = shown.map_or(Tip::Unknown, Tip::At);
        }
        if asked.owes.contains(&true) {
            witness.open = Some(asked);
            return None;
        }
        if !witness.speaks_lark_4 {
            let parent = match asked.answer.tip {
                Tip::At(parent) => Some(parent),
                _ => None,
            };
            asked.answer.tip = witness.announced_tip(&asked, parent, self.genesis);
        }
        if let Some(credentials) = credentials.filter(|_| witness.speaks_lark_4) {
            let before = witness.credentials.replace(credentials);
            if before.is_some_and(|before| before.born_ms != credentials.born_ms) {
                witness.is_accepted = self.has_operators_word;
                self.arrival_id = self.next_id;
            }
        }
        let question = asked.question;
        witness.answered = Some(asked);
        witness.has_missed_deadline = false;
        let answer = witness.answer_to(&question, &self.origins)?;
        self.record_stores();
        Some((question, answer))
    }

    /// Notes whether the answer that `peer` has just given `vouches`. If so, the node depends on its witnesses again.
    pub(super) fn on_verdict(&mut self, peer: PeerId, vouches: bool) {
        let Some(witness) = self.peers.get_mut(&peer) else { return };
        witness.vouches = vouches;
        if vouches {
            witness.has_vouched = true;
            self.has_operators_word &= witness.precedes_word;
            // Two nodes that begin a network vouch for each other at once, and not only at their next questions.
            let tip = witness.answered.as_ref().map(|it| it.answer.tip);
            let is_at_block_0 = matches!(tip, Some(Tip::At(tip)) if tip.number == 0);
            if is_at_block_0 || witness.can_vote(&self.origins) {
                self.origins.on_vouched_for();
            }
            self.release_remembered();
        }
    }
}
