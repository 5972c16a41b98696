//! Blocks that validators hand to this node, and the answers that they get.
//!
//! A submitted block succeeds only once the store is complete, durable and declared at its root, and
//! only then is it passed on to peers. So a block with a wrong root goes no further than the node that
//! it was given to. A node that has not applied a block to its parent's state neither confirms nor blames it.
//! A block that the node may not vote for is not written.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{EncodedBlock, MAX_BLOCK_BYTES, Relation, TrustedChunkList, TrustedHeader};
use larkspur_store::CheckedBlocks;

use crate::chain::{Barred, Chain, ChainReader, Question};
use crate::config::ANSWER_WAIT;
use crate::held::Held;
use crate::jobs::{Change, Role};

/// The most blocks that wait, as they do while the disk is stalled: 64 MiB if all are the largest.
const MAX_WAITING: usize = 8;

/// Why a submitted block was not confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// It is over the network's limit.
    #[error("the block has {0} bytes, and the most that a block may have is {MAX_BLOCK_BYTES}")]
    TooLarge(usize),
    /// It cannot be decoded, or has another hash or size than its header says.
    #[error("the block is malformed, or is not the one that the header names")]
    Malformed,
    /// The store has never been complete, or only healing can make it so again.
    #[error("this node is still syncing, and has no state to apply the block to")]
    NoState,
    /// A heal has replaced part of the store's last complete state. The block is kept durably,
    /// and the one with this number is needed next.
    #[error(
        "this node is still syncing: it was stopped in a large heal, and can confirm only a block \
         whose parent's state it has had whole, so it needs block {0} next"
    )]
    Unchecked(u64),
    /// The store is at this number, and the block is not the next.
    #[error("its parent is missing: this node is at block {0}, and needs the next one first")]
    MissingParent(u64),
    /// The store is at the number before, with this hash, which the header does not name.
    #[error("its parent is not this node's block of that number, which is {0}")]
    WrongParent(B256),
    /// Applying it does not give the state that its header names.
    #[error(
        "it has the wrong root: applying it gives another, or it does not bring the code that it gives an account"
    )]
    WrongRoot,
    /// Another signed header, with this hash, has its number.
    #[error("the validators have already signed another header for that number, {0}")]
    Equivocation(B256),
    /// The node has a proof of two chains.
    #[error(
        "this node has halted, since the validators have signed two chains: see `larkspur status`"
    )]
    Halted,
    /// The store is at this number, which is the block's or a later one. It has healed past the block,
    /// applied it together with others, or no longer knows.
    #[error(
        "this node cannot check it: it is already at block {0}, and has no record of applying this \
         block to its parent's state, so it needs block {next} next",
        next = .0.saturating_add(1)
    )]
    Passed(u64),
    /// Its validators have retired, or are not those whom its parent leaves in office.
    #[error("its validators are not those in office after its parent")]
    OutOfOffice,
    /// A later header that the node has saved shows the block of that number to have this hash.
    #[error("the validators have already gone on with another header for that number, {0}")]
    Superseded(B256),
    /// The validators have got to this number, and nothing shows that the block leads there.
    #[error(
        "this node is behind: the validators have signed block {0}, and this block is not known to lead \
         there. Let the node catch up from its peers, or submit the chain's blocks in order. If nobody \
         has them any more, run `larkspur network restart`"
    )]
    Behind(u64),
    /// The store is at this number, and may have missed blocks.
    #[error(
        "this node has not heard from a peer whose chain ends at its block {0}, so it may have missed later \
         blocks. Start one of the peers that it names, or, if it names none, one in its peers.txt. If one is \
         connected, see that the peer has the same network file and has synced. If none can answer, and you know that the chain has not gone past block {0}, run \
         `larkspur go-on --datadir DIR --from {0}`"
    )]
    NotHeard(u64),
    /// The pages that it writes again do not fit on the disk beside the old ones.
    #[error(
        "there is not enough room on this node's disk to check it: free some, or submit it to another node"
    )]
    NoRoom,
    /// Too many wait already.
    #[error("too many blocks are waiting for this node's disk")]
    Busy,
}

/// A well-formed block with its trusted header, and the way back to whoever submitted it.
#[derive(Debug)]
pub struct Submission {
    header: TrustedHeader,
    block: Bytes,
    chunk_list: Option<TrustedChunkList>,
    /// The saved header that has its number, if that is another.
    own_header: Option<TrustedHeader>,
    /// Whether the header log says that the store has checked this very block.
    was_checked: bool,
    /// What the witnesses are asked, once its turn has come.
    question: Option<Question>,
    answer: SyncSender<Result<(), Rejection>>,
}

impl Submission {
    /// Checks `block` against `header`. The receiver gets the engine's answer, or is disconnected if
    /// the store is closed first.
    pub fn new(
        header: TrustedHeader,
        block: Bytes,
    ) -> Result<(Self, Receiver<Result<(), Rejection>>), Rejection> {
        if block.len() > MAX_BLOCK_BYTES {
            return Err(Rejection::TooLarge(block.len()));
        }
        if !header.names_block(&block) || EncodedBlock::new(block.clone()).is_err() {
            return Err(Rejection::Malformed);
        }
        let (answer, receiver) = sync_channel(1);
        Ok((
            Self {
                header,
                block,
                chunk_list: None,
                own_header: None,
                was_checked: false,
                question: None,
                answer,
            },
            receiver,
        ))
    }

    /// The same with the signed list of its block's chunks, with which peers can pass those on early.
    pub fn with_chunk_list(self, list: TrustedChunkList) -> Self {
        Self { chunk_list: Some(list), ..self }
    }

    /// The same with the header that it conflicts with, and with whether it was checked before. This reads the disk.
    pub fn with_own_header(self, chain: &ChainReader) -> Self {
        let was_checked = chain.has_checked(&self.header);
        Self { own_header: chain.saved_in_place_of(&self.header), was_checked, ..self }
    }

    /// Has the headers fetched that link its block to the base, if the store has once applied a block of this number.
    /// Returns whether they may yet come.
    fn awaits_link(&self, target: &Target<'_>, chain: &Chain) -> bool {
        let base = target.base.block_ref();
        let logged = self.was_checked.then(|| self.header.block_ref());
        let Some(last) = logged.or(target.checked.last_with(self.header.number)) else {
            return false;
        };
        let mut may_come = false;
        for block in [self.header.block_ref(), last] {
            chain.want_link(block, base);
            may_come |= matches!(chain.relate(block, base), Relation::Unlinked(_))
                && !chain.is_link_unfillable(block, base);
        }
        may_come
    }

    /// Whether its block, which is the next, may be written. Unless it `may_wait`, the answer is final.
    /// `is_coming` says whether a peer has a block of that number.
    fn vote(
        &mut self,
        target: &Target<'_>,
        chain: &Chain,
        may_wait: bool,
        is_coming: bool,
    ) -> Vote {
        let question = *self.question.get_or_insert_with(|| chain.question_about(&self.header));
        let base = target.base.number;
        let unheard = if may_wait { Vote::Ask } else { Vote::Refuse(Rejection::NotHeard(base)) };
        let is_shown = chain.is_shown(&self.header);
        let has_answer = chain.has_answer(&question, may_wait);
        let is_new = self.header.number > chain.floor() && !chain.is_shown_by_peers(&self.header);
        match chain.may_confirm() {
            _ if is_shown && target.has_base && is_new && !has_answer => unheard,
            _ if is_shown => Vote::Write,
            Ok(()) | Err(Barred::NotHeard(_)) if has_answer => Vote::Write,
            Ok(()) => unheard,
            Err(Barred::Behind(..) | Barred::SetBack(_))
                if may_wait && chain.is_fetching_links() =>
            {
                Vote::Ask
            }
            // After a large heal the block is not confirmed, and counts only if it leads to that heal's root.
            Err(_) if !target.has_base => Vote::Write,
            Err(Barred::NotHeard(_)) => unheard,
            Err(Barred::Behind(_, number) | Barred::SetBack(number)) => {
                let may_hear_soon = is_coming
                    || chain.expects_an_answer(&question)
                    || chain.unheard_for().is_some_and(|waited| waited < ANSWER_WAIT);
                if may_wait && may_hear_soon {
                    Vote::Ask
                } else {
                    Vote::Refuse(Rejection::Behind(number))
                }
            }
            Err(Barred::Halted) => Vote::Refuse(Rejection::Halted),
            Err(Barred::Untrusted) => Vote::Refuse(Rejection::OutOfOffice),
            Err(Barred::NoState | Barred::NotVouched(_) | Barred::Stale | Barred::Healing(_)) => {
                Vote::Refuse(Rejection::NoState)
            }
        }
    }

    /// Gives the chain the block if it was applied, or the header if it is an equivocation, and then answers.
    pub(crate) fn finish(self, outcome: Result<(), Rejection>, chain: &mut Chain) {
        match outcome {
            Ok(()) => {
                if let Some(list) = self.chunk_list {
                    chain.reader().chunks().insert_list(&self.header, list);
                }
                chain.insert(self.header.clone());
                chain.insert_block(self.header.clone(), self.block.clone());
                chain.on_confirmed(self.header, self.block);
            }
            Err(Rejection::Equivocation(_)) => {
                if let Some(own) = self.own_header {
                    chain.insert_own(own, Bytes::new());
                }
                chain.insert(self.header);
            }
            // It is not taken in, but may prove that its validators have signed two chains.
            Err(Rejection::OutOfOffice) if chain.would_distrust(&self.header) => {
                chain.insert(self.header)
            }
            Err(Rejection::MissingParent(_)) => chain.on_parent_missing(&self.header),
            Err(Rejection::WrongParent(_)) => chain.on_other_parent(&self.header),
            Err(Rejection::WrongRoot) => chain.on_wrong_root(&self.header),
            // The store has been declared at it, so the node must know that somebody else has it.
            Err(Rejection::Unchecked(_) | Rejection::Passed(_)) if chain.is_base(&self.header) => {
                chain.insert(self.header)
            }
            Err(_) => {}
        }
        // The caller may have given up waiting.
        self.answer.send(outcome).ok();
    }

    /// Its outcome, unless it is still to be applied to `target`.
    fn settle(&self, target: &Target<'_>, chain: &Chain) -> Option<Result<(), Rejection>> {
        let header = &self.header;
        let number = self.header.number;
        let base = target.base;
        let known = chain.headers().get(number).filter(|known| known.is_signed());
        let known = known.filter(|_| !chain.is_shown_by_peers(header));
        let known = chain.hash_at(number, base).or(known.map(TrustedHeader::hash));
        let parent = target.parent_of(header);
        let is_next = base.number.checked_add(1) == Some(number);
        Some(Err(match known {
            _ if chain.is_halted() => Rejection::Halted,
            _ if number <= base.number && !chain.may_read(base) => Rejection::NoState,
            Some(hash) if hash != header.hash() => Rejection::Equivocation(hash),
            _ if number <= base.number && !target.has_base => Rejection::NoState,
            _ if target.has_checked(self, chain) => return Some(Ok(())),
            _ if number <= base.number => Rejection::Passed(base.number),
            _ if is_next && header.parent != base.hash() => Rejection::WrongParent(base.hash()),
            _ if !chain.is_by_successors(header, parent?) || chain.would_distrust(header) => {
                Rejection::OutOfOffice
            }
            _ => {
                Rejection::Superseded(chain.shown_hash(number).filter(|_| !chain.is_shown(header))?)
            }
        }))
    }
}

/// What becomes of the next block.
enum Vote {
    Write,
    /// It waits, and the witnesses are asked about it.
    Ask,
    Refuse(Rejection),
}

/// What a submitted block can be applied to.
pub(super) struct Target<'a> {
    /// The last header that the store was complete at, and whether it still has all of that state.
    base: &'a TrustedHeader,
    has_base: bool,
    checked: &'a CheckedBlocks,
    /// The last header whose block it has taken, checked or not.
    tip: &'a TrustedHeader,
    /// The hashes of the unchecked blocks that wait, and the number of the last that has been written.
    waiting: &'a [B256],
    written_to: Option<u64>,
}

impl<'a> Target<'a> {
    /// That of a store which follows blocks from `tip`, unless only healing can make it complete.
    pub(super) fn of(
        held: &'a Held,
        tip: Option<&'a TrustedHeader>,
        chain: &Chain,
    ) -> Option<Self> {
        let base = held.position.base().filter(|base| !chain.is_abandoned(base))?;
        if held.position.has_lost_records() {
            return None;
        }
        // If blocks have fallen short of their root, the right ones can follow the base.
        let tip = tip.unwrap_or(base);
        Some(Self {
            base,
            has_base: held.position.has_base(),
            checked: &held.checked,
            tip,
            waiting: &held.waiting,
            written_to: held.position.progress().written_to.map(|header| header.number),
        })
    }

    /// Whether the submitted block is in the base's chain, and is known to lead from its parent. Block 0 has none.
    fn has_checked(&self, submission: &Submission, chain: &Chain) -> bool {
        let header = &submission.header;
        let hash_at = |number| chain.hash_at(number, self.base);
        // The block log is a second witness, after damage or an upgrade from format 10.
        hash_at(header.number) == Some(header.hash())
            && (header.number == 0
                || submission.was_checked
                || self.checked.contains(header.number, hash_at)
                || chain.is_last_confirmed(header))
    }

    fn parent_of(&self, header: &TrustedHeader) -> Option<&'a TrustedHeader> {
        [self.base, self.tip].into_iter().find(|parent| {
            parent.hash() == header.parent && parent.number.checked_add(1) == Some(header.number)
        })
    }

    /// The answer to a later block that follows neither the base nor the tip. One that may have been taken is not refused.
    fn lacks_parent(&self, header: &TrustedHeader) -> Rejection {
        if self.waiting.contains(&header.hash()) {
            return Rejection::Unchecked(self.tip.number.saturating_add(1));
        }
        // The hashes of written blocks are not kept. If this is another, the base is where to begin.
        if !self.has_base && Some(header.number) <= self.written_to {
            return Rejection::Unchecked(self.base.number.saturating_add(1));
        }
        // A tip that has not been checked may be of another chain, and the base is then where to begin.
        let is_past_tip = !self.has_base && header.number > self.tip.number.saturating_add(1);
        Rejection::MissingParent(if is_past_tip { self.tip.number } else { self.base.number })
    }
}

/// The submissions that have not been answered.
#[derive(Debug, Default)]
pub(crate) struct Submissions {
    /// Each with the time at which it came.
    waiting: Vec<(Submission, Duration)>,
    writing: Option<Submission>,
    /// What the witnesses are to be asked in this step.
    question: Option<Question>,
    /// The hash of the last header whose block did not fit.
    without_room: Option<B256>,
    finished: Vec<(Submission, Result<(), Rejection>)>,
}

impl Submissions {
    pub(crate) fn push(&mut self, submission: Submission, now: Duration) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push((submission, now));
        } else {
            self.finished.push((submission, Err(Rejection::Busy)));
        }
    }

    pub(crate) fn take_question(&mut self) -> Option<Question> {
        self.question.take()
    }

    /// The header of the block that is being written, or that waits only for a witness.
    pub(crate) fn pending(&self) -> Option<&TrustedHeader> {
        let waiting = self.waiting.iter().map(|(submission, _)| submission);
        let mut asking = waiting.filter(|submission| submission.question.is_some());
        self.writing.as_ref().or(asking.next()).map(|submission| &submission.header)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.writing.is_none()
    }

    /// Finishes those that cannot be applied, and returns the write of the next block of `target`, or of one that
    /// has only to be saved. The caller must make it. `next_is_coming` says whether a peer has that block.
    ///
    /// A block that did not fit is not tried again while a `heal_is_served`. Each try would roll that heal back,
    /// and the heal may be the only way past the block.
    pub(super) fn next(
        &mut self,
        target: Option<Target<'_>>,
        chain: &Chain,
        next_is_coming: impl Fn() -> bool,
        heal_is_served: bool,
        now: Duration,
    ) -> Option<(Change, TrustedHeader)> {
        if self.writing.is_some() {
            return None;
        }
        let mut is_applied = false;
        self.waiting.sort_by_key(|(submission, _)| submission.header.number);
        for (mut submission, came) in std::mem::take(&mut self.waiting) {
            let Some(target) = &target else {
                let rejection =
                    if chain.is_halted() { Rejection::Halted } else { Rejection::NoState };
                self.finished.push((submission, Err(rejection)));
                continue;
            };
            let is_next = target.parent_of(&submission.header).is_some();
            let may_wait = now < came + ANSWER_WAIT;
            let is_saved = chain.has_confirmed_after(&submission.header)
                || chain.is_last_confirmed(&submission.header);
            match submission.settle(target, chain) {
                // No block is confirmed that only the log knows of, since the end of that can be lost.
                Some(Ok(())) if !is_saved => {
                    if self.writing.is_none() {
                        is_applied = true;
                        self.writing = Some(submission);
                    } else {
                        self.waiting.push((submission, came));
                    }
                }
                Some(Err(Rejection::Passed(_)))
                    if may_wait && submission.awaits_link(target, chain) =>
                {
                    self.waiting.push((submission, came));
                }
                Some(outcome) => self.finished.push((submission, outcome)),
                None if heal_is_served && self.without_room == Some(submission.header.hash()) => {
                    self.finished.push((submission, Err(Rejection::NoRoom)));
                }
                None if self.writing.is_none() && is_next => {
                    match submission.vote(target, chain, may_wait, next_is_coming()) {
                        Vote::Write => self.writing = Some(submission),
                        Vote::Ask => {
                            // The answer for the last to come will do for the others.
                            self.question = submission.question;
                            self.waiting.push((submission, came));
                        }
                        Vote::Refuse(rejection) => self.finished.push((submission, Err(rejection))),
                    }
                }
                None if self.writing.is_some() || (may_wait && next_is_coming()) => {
                    self.waiting.push((submission, came))
                }
                None => {
                    let rejection = target.lacks_parent(&submission.header);
                    self.finished.push((submission, Err(rejection)));
                }
            }
        }
        let Submission { block, header, .. } = self.writing.as_ref()?;
        let change = if is_applied {
            Change::Confirmed(block.clone(), header.clone())
        } else {
            let role = if chain.has_confirmed_after(header) { Role::Earlier } else { Role::Newest };
            Change::Submitted { block: block.clone(), header: header.clone(), role }
        };
        Some((change, header.clone()))
    }

    /// Takes in the outcome of a write. Returns whether that was for a `submitted` block, which is named by its hash.
    pub(super) fn on_written(
        &mut self,
        submitted: Option<B256>,
        outcome: Result<(), Rejection>,
    ) -> bool {
        let is_its_write = |it: &mut Submission| submitted == Some(it.header.hash());
        let Some(submission) = self.writing.take_if(is_its_write) else { return false };
        if outcome == Err(Rejection::NoRoom) {
            self.without_room = Some(submission.header.hash());
        }
        self.finished.push((submission, outcome));
        true
    }

    /// Has the block that was being written wait until the store has been opened again.
    pub(super) fn try_again(&mut self, now: Duration) {
        if let Some(submission) = self.writing.take() {
            self.waiting.push((Submission { question: None, ..submission }, now));
        }
    }

    pub(crate) fn take_finished(&mut self) -> Vec<(Submission, Result<(), Rejection>)> {
        std::mem::take(&mut self.finished)
    }
}
