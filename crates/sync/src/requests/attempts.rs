//! Tasks that have been taken from their source, and who has had each.
//!
//! An *attempt* is one task, sent to one peer or to several at once. It ends when its task is given
//! back to the source. If the task is then still open, the next attempt inherits the history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::PeerId;

use crate::task::Assignment;

/// Nobody waits for a task that has failed three rounds. With a third of the peers bad, that
/// happens once in 700 times; otherwise nobody has what it asks for.
const HOPELESS_FAILURES: usize = 1 + 2 + 4;

pub(super) type AttemptId = u64;

/// What earlier attempts at the same work have shown.
#[derive(Clone, Debug, Default)]
pub(super) struct PastAttempts {
    /// Every peer that has had it.
    pub tried: BTreeSet<PeerId>,
    /// How many requests for it have come to nothing since it last advanced. The next attempt goes
    /// to one peer more than this, so each round is twice as wide as the last.
    pub failures: usize,
}

/// How one peer's request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestOutcome {
    /// It proved all of the task.
    Complete,
    /// It proved a fair part of the task.
    Partial,
    /// It refused, lied, barely advanced the task, left or timed out.
    Failed,
    /// It said in time that it could not begin soon.
    Busy,
}

/// One task, with the peers that have it now.
#[derive(Debug)]
pub(super) struct Attempt {
    assignment: Arc<Assignment>,
    earlier: PastAttempts,
    started: Duration,
    /// When it is late. No holder can put this off.
    deadline: Duration,
    holders: Vec<(PeerId, Holder)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Holder {
    Asked,
    /// Its reply has arrived, and is not verified yet.
    Replied,
    Ended(RequestOutcome),
}

/// Where an attempt stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AttemptState {
    /// A reply is due, or is being verified.
    Waiting,
    /// No reply has come by the deadline.
    Late,
    /// Nothing more is expected of it, and part of the task may be open.
    Unfinished,
    Complete,
}

impl Attempt {
    pub(super) fn assignment(&self) -> &Arc<Assignment> {
        &self.assignment
    }

    pub(super) fn earlier_failures(&self) -> usize {
        self.earlier.failures
    }

    /// Whether other work should still wait for it.
    pub(super) fn is_promising(&self) -> bool {
        self.earlier.failures < HOPELESS_FAILURES
    }

    pub(super) fn started(&self) -> Duration {
        self.started
    }

    /// Whether it has taken `factor` times as long as its deadline allowed.
    pub(super) fn has_outlasted(&self, factor: u32, now: Duration) -> bool {
        now > self.started + (self.deadline - self.started) * factor
    }

    pub(super) fn holders(&self) -> impl ExactSizeIterator<Item = PeerId> {
        self.holders.iter().map(|(peer, _)| *peer)
    }

    pub(super) fn status(&self, now: Duration) -> AttemptState {
        if self.has(Holder::Ended(RequestOutcome::Complete)) {
            AttemptState::Complete
        } else if self.has_reply() {
            AttemptState::Waiting
        } else if self.has_advanced() || !self.has(Holder::Asked) {
            AttemptState::Unfinished
        } else if now > self.deadline {
            AttemptState::Late
        } else {
            AttemptState::Waiting
        }
    }

    /// Whether a reply is still to come, and is not late.
    pub(super) fn is_awaited(&self, now: Duration) -> bool {
        now <= self.deadline && !self.has_reply() && self.has(Holder::Asked)
    }

    /// Whether a reply is being verified.
    pub(super) fn has_reply(&self) -> bool {
        self.has(Holder::Replied)
    }

    pub(super) fn has_advanced(&self) -> bool {
        self.has(Holder::Ended(RequestOutcome::Partial))
    }

    /// Whether it is for ranges or code, and needs no other holder.
    pub(super) fn is_untroubled(&self, now: Duration) -> bool {
        self.status(now) == AttemptState::Waiting
            && self.holders.len() > self.earlier.failures
            && self.assignment.task.is_bulk()
    }

    fn has(&self, state: Holder) -> bool {
        self.holders.iter().any(|(_, its)| *its == state)
    }

    /// Its holders, without those that gave it back by saying `Busy`.
    pub(super) fn answerable(&self) -> impl Iterator<Item = PeerId> {
        let kept = self.holders.iter().filter(|(_, it)| *it != Holder::Ended(RequestOutcome::Busy));
        kept.map(|(peer, _)| *peer)
    }

    /// The history for the next attempt at whatever this one leaves open.
    pub(super) fn history(&self) -> PastAttempts {
        if self.has_advanced() {
            return PastAttempts { tried: self.holders().collect(), failures: 0 };
        }
        let tried = self.earlier.tried.iter().copied().chain(self.holders()).collect();
        PastAttempts { tried, failures: self.earlier.failures + self.answerable().count() }
    }
}

/// Every attempt that has not ended, oldest first.
#[derive(Debug, Default)]
pub(super) struct Attempts {
    by_id: BTreeMap<AttemptId, Attempt>,
    last_id: AttemptId,
}

impl Attempts {
    /// Begins an attempt, to which the caller must add a holder.
    pub(super) fn begin(
        &mut self,
        assignment: Assignment,
        earlier: PastAttempts,
        now: Duration,
        deadline: Duration,
    ) -> AttemptId {
        let assignment = Arc::new(assignment);
        let holders = Vec::new();
        self.last_id += 1;
        self.by_id
            .insert(self.last_id, Attempt { assignment, earlier, started: now, deadline, holders });
        self.last_id
    }

    pub(super) fn end(&mut self, id: AttemptId) -> Attempt {
        self.by_id.remove(&id).expect("an attempt is ended once")
    }

    pub(super) fn clear(&mut self) {
        self.by_id.clear();
    }

    pub(super) fn get(&self, id: AttemptId) -> &Attempt {
        &self.by_id[&id]
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Attempt> {
        self.by_id.values()
    }

    /// The attempts whose status `which` picks.
    pub(super) fn ids(
        &self,
        now: Duration,
        which: impl Fn(AttemptState) -> bool,
    ) -> Vec<AttemptId> {
        self.by_id.iter().filter(|(_, it)| which(it.status(now))).map(|(id, _)| *id).collect()
    }

    pub(super) fn has_ended(&self, id: AttemptId) -> bool {
        !self.by_id.contains_key(&id)
    }

    pub(super) fn on_asked(&mut self, id: AttemptId, peer: PeerId) {
        self.set(id, peer, Holder::Asked);
    }

    pub(super) fn on_replied(&mut self, id: AttemptId, peer: PeerId) {
        self.set(id, peer, Holder::Replied);
    }

    pub(super) fn on_ended(&mut self, id: AttemptId, peer: PeerId, outcome: RequestOutcome) {
        self.set(id, peer, Holder::Ended(outcome));
    }

    /// A request may outlive its attempt, and then has nothing to update.
    fn set(&mut self, id: AttemptId, peer: PeerId, state: Holder) {
        if let Some(attempt) = self.by_id.get_mut(&id) {
            match attempt.holders.binary_search_by_key(&peer, |(id, _)| *id) {
                Ok(at) => attempt.holders[at].1 = state,
                Err(at) => attempt.holders.insert(at, (peer, state)),
            }
        }
    }
}
