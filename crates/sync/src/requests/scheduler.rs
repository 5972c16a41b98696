//! Giving work to peers, and taking it back from those who hold it up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::Network;
use larkspur_wire::{Encoding, PeerId, Raw};

use super::table::{Reply, Request, RequestId, Table};
use crate::config::Config;
use crate::jobs::{Usage, Verdict, Verify};
use crate::peers::{Peer, Peers};
use crate::task::{Assignment, Task, TaskSource};

/// A request is late after twice its expected time and this much more.
const LATE_SLACK: Duration = Duration::from_millis(150);

/// A late request is asked of another peer as soon as one is idle, and after this long in any case.
const LATE_RELEASE: Duration = Duration::from_secs(3);

/// How long past its due time a reply is still taken.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

/// A request that is on time is asked of an idle peer too if that would be this many times faster.
const HEDGE_GAIN: u32 = 3;

/// How long a block waits for a peer that has never answered. Its due time would rest on a guess
/// at its rate, and lie past the time at which a node gives up on blocks.
const FIRST_BLOCK_WAIT: Duration = Duration::from_millis(500);

/// Peers are ranked by when they would deliver one part in this many of a brief request, so that
/// both their round trip and their rate count.
const RANKING_SHARE: usize = 4;

/// What a reply may have beyond twice its budget: proofs, and one large item.
const OVERSHOOT_BYTES: usize = 1 << 20;

/// Keys that share leading bytes are larger unpacked, by about one part in this many.
const UNPACKING_GROWTH: usize = 16;

/// An unfinished answer this many times smaller than expected is a failure: its proof and its
/// round trip cost us more than it brought.
const MEAGRE: usize = 16;

/// A breach of the protocol that shows before a reply is decoded.
pub(crate) type Lie = &'static str;

/// The requests in flight, and the choice of who gets the next.
#[derive(Debug)]
pub(crate) struct Scheduler {
    network: Arc<Network>,
    packed: bool,
    table: Table,
    /// Requests that the caller has yet to send.
    outbox: Vec<(PeerId, Raw)>,
}

fn late_at(request: &Request) -> Duration {
    request.due + (request.due - request.sent) + LATE_SLACK
}

impl Scheduler {
    pub(crate) fn new(config: &Config) -> Self {
        let Config { network, packed, .. } = config.clone();
        Self { network, packed, table: Table::default(), outbox: Vec::new() }
    }

    pub(crate) fn take_messages(&mut self) -> Vec<(PeerId, Raw)> {
        std::mem::take(&mut self.outbox)
    }

    /// The size of the replies that are being verified.
    pub(crate) fn verifying_bytes(&self) -> usize {
        self.table.verifying_bytes()
    }

    /// Whether any reply waits for room in the backlog.
    pub(crate) fn replies_wait(&self) -> bool {
        self.table.has_waiting()
    }

    /// Whether a reply to any request that is `wanted` is worth waiting for: it has arrived, or is
    /// due from a sound peer, which was not given up on, within a quarter of the window.
    pub(crate) fn expects(
        &self,
        wanted: &dyn Fn(&Assignment) -> bool,
        peers: &Peers,
        now: Duration,
    ) -> bool {
        let soon = now + self.network.root_interval * self.network.retained_roots / 4;
        let on_time = self.table.unanswered().filter(|request| {
            let sound = peers.get(request.peer).is_some_and(Peer::is_sound);
            sound && !request.released && request.due <= soon
        });
        let mut expected = on_time.chain(self.table.replies().map(|reply| &reply.request));
        expected.any(|request| wanted(&request.assignment))
    }

    /// Notes which requests are late, and gives up on those that are far too late.
    pub(crate) fn expire(&mut self, peers: &mut Peers, tasks: &mut impl TaskSource, now: Duration) {
        let mut late_since = BTreeMap::new();
        for id in self.table.unanswered_ids(|request| now > late_at(request)) {
            let Some(request) = self.table.get_mut(id) else { continue };
            let (holder, sent, late_at) = (request.peer, request.sent, late_at(request));
            if now > late_at + REPLY_TIMEOUT {
                self.abandon(id, peers, tasks, now);
                peers.get_mut(holder).into_iter().for_each(|peer| peer.failed(sent, now));
                continue;
            }
            if now > late_at + LATE_RELEASE {
                release(request, tasks);
            }
            late_since.entry(holder).or_insert(late_at);
        }
        peers.iter_mut().for_each(|(id, peer)| peer.set_late_since(late_since.get(&id).copied()));
    }

    /// Stops waiting for anything from a peer that has gone.
    pub(crate) fn on_disconnected(
        &mut self,
        peer: PeerId,
        peers: &mut Peers,
        tasks: &mut impl TaskSource,
        now: Duration,
    ) {
        for id in self.table.unanswered_ids(|request| request.peer == peer) {
            self.abandon(id, peers, tasks, now);
        }
    }

    /// Stops waiting for anything at all, because the store has been closed.
    pub(crate) fn abandon_all(
        &mut self,
        peers: &mut Peers,
        tasks: &mut impl TaskSource,
        now: Duration,
    ) {
        for id in self.table.unanswered_ids(|_| true) {
            self.abandon(id, peers, tasks, now);
        }
        self.table.clear_replies();
    }

    fn abandon(
        &mut self,
        id: RequestId,
        peers: &mut Peers,
        tasks: &mut impl TaskSource,
        now: Duration,
    ) {
        let Some(mut request) = self.table.remove(id) else { return };
        if let Some(peer) = peers.get_mut(request.peer) {
            peer.abandon(request.assignment.expected_bytes, now);
        }
        release(&mut request, tasks);
    }

    /// Matches a reply to its request, by id and by peer, before any of it is decoded.
    pub(crate) fn on_reply(
        &mut self,
        (from, peer): (PeerId, &mut Peer),
        id: RequestId,
        raw: Raw,
        tasks: Option<&mut impl TaskSource>,
        now: Duration,
    ) -> Result<(), Lie> {
        let (Some(mut request), Some(tasks)) = (self.table.remove_if_sent_to(id, from), tasks)
        else {
            return if peer.excuse_reply() {
                Ok(())
            } else {
                Err("a reply that was not asked for")
            };
        };
        let Assignment { task, expected_bytes, budget_bytes, .. } = &*request.assignment;
        peer.forget(*expected_bytes, now);
        let took = peer.replied(request.sent, now);
        let bytes = raw.payload.len() + raw.payload.len() / UNPACKING_GROWTH;
        if raw.payload.len() > budget_bytes * 2 + OVERSHOOT_BYTES
            && !matches!(task, Task::Blocks(_))
        {
            release(&mut request, tasks);
            return Err("a reply far larger than was asked for");
        }
        self.table.push_waiting(Reply { id, request, bytes, took }, raw);
        Ok(())
    }

    /// The next reply to verify, if the backlog has room for it.
    pub(crate) fn next_to_verify(&mut self, backlog: Usage) -> Option<Verify> {
        let backlog = backlog.plus(self.verifying_bytes());
        let (reply, raw) = self.table.begin_verifying(|bytes| backlog.may_verify(bytes))?;
        Some(Verify::new(reply.id, reply.request.assignment.clone(), raw, self.network.clone()))
    }

    /// Takes out the reply that has been verified, and credits or blames its peer for anything but
    /// a lie. The caller accepts what it proves, and then calls [`Self::finish`].
    pub(crate) fn on_verified(
        &mut self,
        id: RequestId,
        verdict: &Verdict,
        peers: &mut Peers,
        now: Duration,
    ) -> Option<Reply> {
        let reply = self.table.end_verifying(id)?;
        if let Some(peer) = peers.get_mut(reply.peer()) {
            score(peer, &reply, verdict, now);
        }
        Some(reply)
    }

    /// Frees what a reply has left open of its task.
    pub(crate) fn finish(&mut self, mut reply: Reply, tasks: &mut impl TaskSource) {
        release(&mut reply.request, tasks);
    }

    /// Fills every peer's pipeline. Returns whether the backlog's limit held any request back.
    pub(crate) fn dispatch(
        &mut self,
        peers: &mut Peers,
        tasks: &mut impl TaskSource,
        backlog: Usage,
        now: Duration,
    ) -> bool {
        let Some(idle) = self.fill(peers, tasks, backlog, now) else { return true };
        let held_up = self.table.unanswered_ids(|request| is_held_up(request, &idle, peers, now));
        for id in &held_up {
            self.table.get_mut(*id).into_iter().for_each(|request| release(request, tasks));
        }
        !held_up.is_empty() && self.fill(peers, tasks, backlog, now).is_none()
    }

    /// Gives out work, each piece to the peer that would deliver it first. Returns the peers that
    /// have room and got none, or nothing if the backlog's limit was reached first.
    fn fill(
        &mut self,
        peers: &mut Peers,
        tasks: &mut impl TaskSource,
        backlog: Usage,
        now: Duration,
    ) -> Option<Vec<PeerId>> {
        let seconds_left =
            tasks.free_bytes().map_or(f64::MAX, |bytes| bytes / peers.total_rate().max(1.0));
        let mut backlog = backlog.plus(self.verifying_bytes() + self.coming_bytes(now));

        let rank = |id: PeerId, peer: &Peer| {
            let bytes = peer.brief_size() / RANKING_SHARE;
            peer.has_room(now).then(|| Reverse((peer.due(bytes, now), id)))
        };
        let mut ready: BinaryHeap<_> =
            peers.iter().filter_map(|(id, peer)| rank(id, peer)).collect();
        let mut idle = Vec::new();
        while let Some(Reverse((_, id))) = ready.pop() {
            let peer = peers.get_mut(id)?;
            let capacity = peer.capacity(seconds_left);
            if !backlog.may_request(capacity.bytes) {
                return None;
            }
            let Some(assignment) = tasks.take(&capacity) else {
                idle.push(id);
                continue;
            };
            backlog = backlog.plus(assignment.backlog_bytes());
            self.send((id, peer), assignment, now);
            ready.extend(rank(id, peer));
        }
        Some(idle)
    }

    /// The room in the backlog that is kept for replies which are on time or waiting.
    fn coming_bytes(&self, now: Duration) -> usize {
        let on_time = self.table.unanswered().filter(|request| now <= late_at(request));
        on_time.map(|request| request.assignment.backlog_bytes()).sum::<usize>()
            + self.table.waiting_bytes()
    }

    fn send(&mut self, (to, peer): (PeerId, &mut Peer), assignment: Assignment, now: Duration) {
        let encoding =
            if peer.connection().lark && self.packed { Encoding::Packed } else { Encoding::Snap };
        let (message, due) = (assignment.request(), peer.ask(assignment.expected_bytes, now));
        let request =
            Request { peer: to, assignment: Arc::new(assignment), sent: now, due, released: false };
        self.outbox.push((to, message.encode(self.table.insert(request), encoding)));
    }
}

/// Frees what is open of a request's task, unless that was done before. If the request is still
/// awaited, whoever answers first is believed.
fn release(request: &mut Request, tasks: &mut impl TaskSource) {
    if !std::mem::replace(&mut request.released, true) {
        tasks.release(&request.assignment.task);
    }
}

/// Whether one of the `idle` peers should be asked for what `request` is waiting for.
fn is_held_up(request: &Request, idle: &[PeerId], peers: &Peers, now: Duration) -> bool {
    if request.released {
        return false;
    }
    let Assignment { task, pivot, expected_bytes, .. } = &*request.assignment;
    let holder = peers.get(request.peer);
    let is_blocks = matches!(task, Task::Blocks(_));
    let untried = holder.is_none_or(|peer| peer.round_trip().is_none());
    let late =
        now > late_at(request) || (is_blocks && untried && now > request.sent + FIRST_BLOCK_WAIT);
    // Peers are idle when each step waits for the last: at the end of a download, and at the
    // narrow levels of a heal. Enough doubtful peers, each given its time, would hold that up
    // for ever.
    let doubted = !is_blocks && !holder.is_some_and(Peer::is_sound);
    // One that is overdue may well take as long again.
    let wait = request.due.checked_sub(now).unwrap_or(now - request.sent);

    let is_able = |peer: &Peer| match task {
        Task::Blocks(numbers) => peer.holdings().has_block(numbers.start),
        _ => {
            peer.holdings().roots().is_some()
                && (pivot.root.is_zero() || late || peer.holdings().has_root(pivot.number))
        }
    };
    let is_much_faster = |peer: &Peer| {
        let instead = peer.due(*expected_bytes, now) - now;
        peer.round_trip().is_some() && instead * HEDGE_GAIN + LATE_SLACK < wait
    };
    let mut others = idle.iter().filter(|id| **id != request.peer).filter_map(|id| peers.get(*id));
    others
        .any(|peer| is_able(peer) && (late || (doubted && peer.is_sound()) || is_much_faster(peer)))
}

fn score(peer: &mut Peer, reply: &Reply, verdict: &Verdict, now: Duration) {
    let Request { assignment, sent, .. } = &reply.request;
    let (bytes, task) = (verdict.bytes(), &assignment.task);
    let meagre = !verdict.completes(task) && bytes * MEAGRE < assignment.expected_bytes;
    match verdict {
        Verdict::Lie(_) => return,
        Verdict::Refusal if matches!(task, Task::ByteCodes(_)) => return peer.lacked_code(now),
        Verdict::Refusal => {
            peer.refused(assignment.pivot.number);
            return peer.failed(*sent, now);
        }
        _ if meagre => peer.failed(*sent, now),
        // An account that may have changed is neither to the peer's credit nor its fault.
        Verdict::Proven { changed: Some(_), .. } if bytes == 0 => return,
        _ => peer.succeeded(),
    }
    peer.delivered(bytes, assignment.expected_bytes, reply.took);
}
