//! The validator who hands a joiner blocks, and holds it to its answers.
//!
//! After a success, no read and no opening of the disk is from before that block. After a refusal, the
//! state before it is whole. Both are checked whether or not a peer could make up for a loss.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};

use alloy_primitives::Bytes;
use larkspur_chain::{Header, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Options, Store};
use larkspur_sync::{Event, Rejection};
use rand::Rng;

use super::disk::synced_copy;
use super::{Joiner, JoinerEvent};
use crate::links::End;
use crate::promises::{self, Verdict, Violation, name};
use crate::world::Env;

#[derive(Default)]
pub(super) struct Validator {
    waiting: Vec<Waiting>,
    /// The highest block that has succeeded, unless a fault has destroyed data since.
    confirmed: Option<TrustedHeader>,
    /// Whether the store was complete, and has written nothing from a peer since.
    must_be_whole: bool,
}

/// A block that has had no answer yet.
struct Waiting {
    header: TrustedHeader,
    has_wrong_root: bool,
    /// Whether the disk had a whole state when it came, and has had nothing from a peer since.
    was_whole: bool,
    answer: Receiver<Result<(), Rejection>>,
}

impl Validator {
    pub(super) fn has_confirmed(&self) -> bool {
        self.confirmed.is_some()
    }

    pub(super) fn on_data_destroyed(&mut self) {
        (self.confirmed, self.must_be_whole) = (None, false);
    }

    /// A heal, or peers' blocks, may be too large to keep the state before them.
    pub(super) fn on_peers_write(&mut self) {
        self.must_be_whole = false;
        self.waiting.iter_mut().for_each(|block| block.was_whole = false);
    }

    /// `what` stands at `header`, which may not be before the block that was confirmed.
    fn is_not_back(&self, what: &str, header: Option<&TrustedHeader>) -> Verdict {
        let Some(confirmed) = &self.confirmed else { return Ok(()) };
        holds(header.is_some_and(|header| header.number >= confirmed.number), || {
            format!("{} succeeded, and {what} is at {:?}", name(confirmed), header.map(name))
        })
    }
}

fn holds(is_so: bool, what: impl FnOnce() -> String) -> Verdict {
    if is_so { Ok(()) } else { Err(Violation::Submission(what())) }
}

/// What its validator hands it.
impl Joiner {
    /// Whether a block with a wrong root is unanswered. Until then the validators sign no other.
    pub(crate) fn owes_refusal(&self) -> bool {
        self.validator.waiting.iter().any(|block| block.has_wrong_root)
    }

    pub(super) fn submit_head(&mut self, env: &mut Env<'_>) -> Verdict {
        let head = env.chain.head();
        let is_careless = env.setup.wrong_roots > 0.0 && env.time.now() < env.setup.calm;
        if is_careless && env.time.rng().random_bool(env.setup.wrong_roots) {
            let delay = env.setup.root_interval.mul_f64(env.time.rng().random_range(0.0..0.9));
            self.plan(delay, JoinerEvent::SubmitWrongRoot, env);
        }
        self.submit(head.clone(), env.chain.head_block.clone(), false, env)
    }

    pub(super) fn submit_wrong_root(&mut self, env: &mut Env<'_>) -> Verdict {
        let (header, block) = env.chain.wrong_block(env.time.now_ms(), env.time.rng());
        self.submit(header, block, true, env)
    }

    /// In a lonely network nobody else may have the blocks that it has missed. Some come with a wrong
    /// root first, so that those meet a store that is half healed too.
    fn submit_missing(&mut self, number: u64, env: &mut Env<'_>) -> Verdict {
        let is_waiting = self.validator.waiting.iter().any(|it| it.header.number == number);
        if is_waiting || !env.setup.is_lonely() {
            return Ok(());
        }
        let Some((header, block)) = env.chain.block(number) else { return Ok(()) };
        // Two handovers would be two histories, on which a node rightly halts.
        let may_be_wrong =
            self.is_alone(env) && env.setup.joiners.len() == 1 && !header.is_handover();
        if may_be_wrong && env.time.rng().random_bool(env.setup.wrong_roots / 2.0) {
            let root = env.time.rng().random::<[u8; 32]>().into();
            let wrong = env.chain.validators().sign(Header { root, ..*header });
            return self.submit(wrong, block, true, env);
        }
        self.submit(header, block, false, env)
    }

    fn is_alone(&self, env: &Env<'_>) -> bool {
        env.links.of(End::Joiner(self.index)).is_empty()
    }

    /// Does what `larkspur_submitBlock` does before it waits.
    fn submit(
        &mut self,
        header: TrustedHeader,
        block: Bytes,
        has_wrong_root: bool,
        env: &mut Env<'_>,
    ) -> Verdict {
        if has_wrong_root {
            env.chain.note_wrong(&header);
        }
        let Some(process) = &self.process else { return Ok(()) };
        let (trust, known, now) = (process.trust(), process.engine().chain(), env.time.now());
        if self.active_faults.is_validator_away(now) {
            return Ok(());
        }
        let clock_ms = self.active_faults.clock_ms(now);
        if let Ok((submission, answer)) =
            trust.submission(known, header.signed().clone(), block, Vec::new(), clock_ms)
            && trust.save_handovers(known).is_ok()
        {
            env.time.trace(format_args!("{} is submitted", name(&header)));
            let is_risky = has_wrong_root && self.is_half_healed();
            env.time.count("wrong roots for a half-healed store", is_risky.into());
            let was_whole = process.store().is_some_and(Store::has_base);
            if self.names_peers(env.setup) {
                self.votes.on_submitted(&header);
            }
            self.validator.waiting.push(Waiting { header, has_wrong_root, was_whole, answer });
            self.tell(Event::Submitted(submission), env);
        }
        self.after_disk_work(env)
    }
}

/// What its validator holds it to.
impl Joiner {
    /// Takes the answers that have come. A block that gets none may or may not have been applied.
    pub(crate) fn take_answers(&mut self, env: &mut Env<'_>) -> Verdict {
        let mut answered = Vec::new();
        for block in std::mem::take(&mut self.validator.waiting) {
            match block.answer.try_recv() {
                Ok(outcome) => answered.push((block, outcome)),
                Err(TryRecvError::Empty) => self.validator.waiting.push(block),
                Err(TryRecvError::Disconnected) => env.time.count("blocks left undecided", 1),
            }
        }
        for (block, outcome) in answered {
            env.time.trace(format_args!("{} gets {outcome:?}", name(&block.header)));
            match outcome {
                Ok(()) => self.on_success(block, env)?,
                Err(rejection) => self.on_rejection(&block, rejection, env)?,
            }
        }
        Ok(())
    }

    fn on_success(&mut self, Waiting { header, .. }: Waiting, env: &mut Env<'_>) -> Verdict {
        holds(env.chain.state_of(&header).is_some(), || format!("{} succeeds", name(&header)))?;
        if self.names_peers(env.setup) {
            holds(self.votes.allow(&header), || {
                format!("{} succeeds without an answer", name(&header))
            })?;
            env.time.count("blocks confirmed on an answer", self.votes.is_answered(&header).into());
        }
        let Some(process) = &self.process else { return Ok(()) };
        let next = header.number + 1;
        if process.trust().save_handovers(process.engine().chain()).is_ok() {
            env.time.count("blocks confirmed", 1);
            env.time.count("blocks confirmed with no peer", self.is_alone(env).into());
            if self.validator.confirmed.as_ref().is_none_or(|it| it.number < next) {
                self.validator.confirmed = Some(header);
            }
        }
        self.after_disk_work(env)?;
        self.check_disk(env)?;
        self.submit_missing(next, env)
    }

    fn on_rejection(&mut self, block: &Waiting, why: Rejection, env: &mut Env<'_>) -> Verdict {
        let what = || format!("{} gets {why:?}", name(&block.header));
        if why == Rejection::WrongRoot {
            holds(block.has_wrong_root, what)?;
            env.time.count("blocks refused for their root", 1);
        }
        env.time.count("unchecked blocks", matches!(why, Rejection::Unchecked(_)).into());
        if block.was_whole && self.active_faults.is_sound() {
            let options = Options { read_only: true, ..env.setup.store.clone() };
            promises::verifies(synced_copy(&self.disk).open_store(options), env.chain)
                .map_err(|broken| Violation::Submission(format!("{}, and {broken}", what())))?;
        }
        match why {
            Rejection::WrongRoot => self.submit_missing(block.header.number, env),
            // A store that has lost its state gets nowhere by the same block again.
            Rejection::MissingParent(last) if last + 1 != block.header.number => {
                self.submit_missing(last + 1, env)
            }
            Rejection::Unchecked(next) if next != block.header.number => {
                self.submit_missing(next, env)
            }
            _ => Ok(()),
        }
    }

    /// Checks what a client would read now and, if the disk has changed, what a command would.
    pub(crate) fn check_answers(&mut self, env: &mut Env<'_>) -> Verdict {
        if self.validator.confirmed.is_some()
            && let Some(synced) = self.synced(env.time.now())
        {
            self.validator.is_not_back("a read", Some(&synced))?;
        }
        let changes = self.disk.changes();
        if std::mem::replace(&mut self.checked_changes, changes) == changes {
            return Ok(());
        }
        self.check_disk(env)
    }

    /// Opens the disk as `backup` and `block` do: as it is, and as a power cut would leave it.
    pub(super) fn check_disk(&mut self, env: &mut Env<'_>) -> Verdict {
        if !self.has_validator(env.setup) {
            return Ok(());
        }
        let is_sound = self.active_faults.is_sound();
        let is_complete = |it: &Store| it.head().is_some() && it.reader().latest().is_some();
        self.validator.must_be_whole |= self.store().is_some_and(is_complete);
        self.validator.must_be_whole &= is_sound;
        if self.validator.confirmed.is_none() && !self.validator.must_be_whole {
            return Ok(());
        }
        let options = Options { read_only: true, ..Options::default() };
        let beside = Store::open_while_in_use_on(Arc::new(self.disk.copy()), SimFs::STORE);
        let after_cut = synced_copy(&self.disk).open_store(options);
        for (what, store) in [("a command", beside), ("the disk after a power cut", after_cut)] {
            let store = match store {
                Ok(store) => store,
                Err(_) if !is_sound => continue,
                Err(error) => return holds(false, || format!("{what} fails: {error}")),
            };
            match store.head() {
                Some(head) => {
                    promises::is_real(&head, env.chain)?;
                    self.validator.is_not_back(what, Some(&head))?;
                }
                None => {
                    holds(!self.validator.must_be_whole, || format!("{what} has no whole state"))?;
                    self.validator.is_not_back(what, store.base().as_ref())?;
                }
            }
        }
        Ok(())
    }
}
