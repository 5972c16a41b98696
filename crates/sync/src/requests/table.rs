//! Every request, from when it is sent until its reply has been verified.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{PeerId, Raw};

use super::attempts::AttemptId;
use crate::config::MAX_REPLY_DELAY;
use crate::peers::Timing;
use crate::task::{Asked, Assignment};

/// The number that a request and its reply carry on the wire. None is used twice.
pub(super) type RequestId = u64;

/// So many of a peer's requests are remembered after they have timed out. That is more than it has in its queue.
const MAX_TIMED_OUT: usize = 16;

/// A request that has been sent.
#[derive(Debug)]
pub(super) struct Request {
    pub peer: PeerId,
    pub attempt: AttemptId,
    pub assignment: Arc<Assignment>,
    pub asked: Asked,
    /// A larger reply is a lie.
    pub max_reply_bytes: usize,
    /// Whether it may be answered `Busy`.
    pub allows_busy: bool,
    pub sent: Duration,
    /// How many others its peer had yet to answer then.
    pub others_open: usize,
    /// When it is late by this peer's own usual speed. Its attempt may be late sooner.
    pub late_at: Duration,
    /// When it is late by rule 3 of the dispatch, without any exception.
    pub usual_deadline: Duration,
    /// Whether it no longer counts as keeping its peer busy, though its reply is still taken.
    pub is_set_aside: bool,
    /// Whether it was for a store that has been closed since, so that its reply is dropped.
    pub is_obsolete: bool,
}

/// A reply whose request is known.
#[derive(Debug)]
pub(crate) struct Reply {
    pub(super) id: RequestId,
    pub(super) request: Request,
    /// What it counts for in the backlog.
    pub(super) bytes: usize,
    /// Its size as it was sent.
    pub(super) sent_bytes: usize,
    /// Whether it came so late that its task had been given to others.
    pub(super) is_duplicate: bool,
    pub(super) timing: Timing,
}

impl Reply {
    pub(crate) fn peer(&self) -> PeerId {
        self.request.peer
    }

    pub(crate) fn assignment(&self) -> &Assignment {
        &self.request.assignment
    }

    pub(crate) fn is_for_named_diffs(&self) -> bool {
        matches!(self.request.asked, Asked::ByNamedDiffs)
    }

    /// When its request was sent.
    pub(crate) fn asked_at(&self) -> Duration {
        self.request.sent
    }

    /// From its request until it was here.
    pub(crate) fn elapsed(&self) -> Duration {
        self.timing.elapsed
    }

    /// See [`Request::others_open`].
    pub(crate) fn others_open(&self) -> usize {
        self.request.others_open
    }

    pub(crate) fn sent_bytes(&self) -> usize {
        self.sent_bytes
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }
}

/// The requests at each of their stages.
#[derive(Debug, Default)]
pub(super) struct Table {
    unanswered: BTreeMap<RequestId, Request>,
    /// Nothing waits for these any more, but their replies are still taken.
    timed_out: BTreeMap<RequestId, Request>,
    /// Replies that wait for room in the backlog, oldest first.
    waiting: VecDeque<(Reply, Raw)>,
    verifying: BTreeMap<RequestId, Reply>,
    last_id: RequestId,
}

impl Table {
    /// The id of the next request that is inserted.
    pub(super) fn next_id(&self) -> RequestId {
        self.last_id + 1
    }

    pub(super) fn insert(&mut self, request: Request) {
        self.last_id = self.next_id();
        self.unanswered.insert(self.last_id, request);
    }

    pub(super) fn unanswered(&self) -> impl Iterator<Item = &Request> {
        self.unanswered.values()
    }

    pub(super) fn unanswered_mut(&mut self) -> impl Iterator<Item = &mut Request> {
        self.unanswered.values_mut()
    }

    /// Stops waiting for the unanswered requests that `times_out` picks. Returns the peer of each request
    /// that is forgotten, because it is too old or its peer has too many. A peer's oldest are answered first, and so stay.
    pub(super) fn time_out(
        &mut self,
        mut times_out: impl FnMut(&mut Request) -> bool,
        now: Duration,
    ) -> Vec<PeerId> {
        let old = self.timed_out.extract_if(.., |_, it| now > it.late_at + MAX_REPLY_DELAY);
        let mut forgotten = Vec::from_iter(old.map(|(_, request)| request.peer));
        for (id, request) in self.unanswered.extract_if(.., |_, request| times_out(request)) {
            let kept = self.timed_out.values().filter(|it| it.peer == request.peer).count();
            if kept < MAX_TIMED_OUT {
                self.timed_out.insert(id, request);
            } else {
                forgotten.push(request.peer);
            }
        }
        forgotten
    }

    /// Forgets all requests to `peer`, and returns those that were still waited for.
    pub(super) fn remove_all_sent_to(&mut self, peer: PeerId) -> Vec<Request> {
        self.timed_out.retain(|_, request| request.peer != peer);
        let removed = self.unanswered.extract_if(.., |_, request| request.peer == peer);
        removed.map(|(_, request)| request).collect()
    }

    /// Takes out request `id`, if it was sent to `peer`.
    pub(super) fn remove_if_sent_to(&mut self, id: RequestId, peer: PeerId) -> Option<Request> {
        for requests in [&mut self.unanswered, &mut self.timed_out] {
            if requests.get(&id).is_some_and(|request| request.peer == peer) {
                return requests.remove(&id);
            }
        }
        None
    }

    /// The replies that are waiting or being verified.
    pub(super) fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.waiting.iter().map(|(reply, _)| reply).chain(self.verifying.values())
    }

    pub(super) fn push_waiting(&mut self, reply: Reply, raw: Raw) {
        self.waiting.push_back((reply, raw));
    }

    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The size of the replies that are expected and not late.
    pub(super) fn expected_bytes(&self, now: Duration) -> usize {
        let expected = self.unanswered().filter(|request| now <= request.late_at);
        expected.map(|request| request.assignment.backlog_bytes()).sum()
    }

    /// The size of the replies that are waiting or being verified.
    pub(super) fn reply_bytes(&self) -> usize {
        self.replies().map(|reply| reply.bytes).sum()
    }

    pub(super) fn verifying_bytes(&self) -> usize {
        self.verifying.values().map(|reply| reply.bytes).sum()
    }

    /// Moves the oldest waiting reply on to being verified, if its size `fits`.
    pub(super) fn begin_verifying(
        &mut self,
        fits: impl FnOnce(usize) -> bool,
    ) -> Option<(&Reply, Raw)> {
        let (reply, raw) = self.waiting.pop_front_if(|(reply, _)| fits(reply.bytes))?;
        Some((self.verifying.entry(reply.id).or_insert(reply), raw))
    }

    pub(super) fn end_verifying(&mut self, id: RequestId) -> Option<Reply> {
        self.verifying.remove(&id)
    }

    /// Forgets every reply, also those to come, so that none reaches the next opening of the store.
    pub(super) fn on_closed(&mut self) {
        self.unanswered_mut().for_each(|request| request.is_obsolete = true);
        self.timed_out.values_mut().for_each(|request| request.is_obsolete = true);
        self.waiting.clear();
        self.verifying.clear();
    }
}
