//! Giving work to peers, and taking it back from those who hold it up.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::Encoding;

use crate::peer::Peer;
use crate::task::{Assignment, Task};
use crate::{Action, Engine, PeerId};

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

/// Replies may be half as large again as asked, and several must fit within the checkpoint limit.
const REQUESTS_IN_LIMIT: usize = 24;

/// Peers are ranked by when they would deliver one part in this many of a brief request, so that
/// both their round trip and their rate count.
const RANKING_SHARE: usize = 4;

/// A request that has not been answered.
#[derive(Debug)]
pub(crate) struct Pending {
    pub peer: PeerId,
    pub assignment: Arc<Assignment>,
    pub sent: Duration,
    pub due: Duration,
    /// Whether its task has been freed already, for another peer to take.
    pub released: bool,
}

impl Pending {
    fn late_at(&self) -> Duration {
        self.due + (self.due - self.sent) + LATE_SLACK
    }
}

impl Engine {
    /// The cap that the settings put on every request.
    pub(crate) fn max_request_bytes(&self) -> usize {
        self.config.max_request_bytes.min(self.config.checkpoint_bytes / REQUESTS_IN_LIMIT).max(1)
    }

    /// The rate of the peers that are delivering, in bytes a second.
    pub(crate) fn total_rate(&self) -> f64 {
        let busy =
            self.peers.values().filter(|peer| peer.requests > 0 && peer.late_since.is_none());
        busy.map(|peer| peer.rate()).sum()
    }

    /// Whether a reply to any request that is `wanted` is worth waiting for: it has arrived, or is
    /// due from a sound peer, which was not given up on, within a quarter of the window.
    pub(crate) fn expects(&self, wanted: impl Fn(&Assignment) -> bool) -> bool {
        let network = &self.config.network;
        let soon = self.now + network.root_interval * network.retained_roots / 4;
        let on_time = self.pending.values().filter(|pending| {
            let sound = self.peers.get(&pending.peer).is_some_and(Peer::is_sound);
            sound && !pending.released && pending.due <= soon
        });
        let answered =
            self.arrived.iter().map(|(arrived, _)| arrived).chain(self.checking.values());
        let mut expected = on_time.chain(answered.map(|arrived| &arrived.pending));
        expected.any(|pending| wanted(&pending.assignment))
    }

    /// The ids of the unanswered requests `which` picks.
    pub(crate) fn pending_ids(&self, which: impl Fn(&Pending) -> bool) -> Vec<u64> {
        self.pending.iter().filter(|(_, pending)| which(pending)).map(|(id, _)| *id).collect()
    }

    /// Notes which requests are late, and gives up on those that are far too late.
    pub(crate) fn expire(&mut self) {
        let now = self.now;
        self.peers.values_mut().for_each(|peer| peer.late_since = None);
        for id in self.pending_ids(|pending| now > pending.late_at()) {
            let pending = &self.pending[&id];
            let (holder, sent, late_at) = (pending.peer, pending.sent, pending.late_at());
            let timed_out = now > late_at + REPLY_TIMEOUT;
            if timed_out {
                self.abandon(id);
            } else if now > late_at + LATE_RELEASE {
                self.hedge(id);
            }
            let Some(peer) = self.peers.get_mut(&holder) else { continue };
            if timed_out {
                peer.failed(sent, now);
            } else {
                peer.late_since.get_or_insert(late_at);
            }
        }
    }

    /// Stops waiting for a request.
    pub(crate) fn abandon(&mut self, id: u64) {
        let Some(pending) = self.pending.remove(&id) else { return };
        if let Some(peer) = self.peers.get_mut(&pending.peer) {
            peer.forget(pending.assignment.expected_bytes, self.now);
            peer.abandoned += 1;
        }
        self.release(&pending);
    }

    /// Frees what is open of a request's task, unless that was done before.
    pub(crate) fn release(&mut self, pending: &Pending) {
        if !pending.released {
            self.release_task(&pending.assignment.task);
        }
    }

    fn release_task(&mut self, task: &Task) {
        match (task, &mut self.work) {
            (Task::Blocks(numbers), _) => self.follow.release(numbers),
            (task, Some(work)) => work.release(task),
            (_, None) => {}
        }
    }

    /// Frees a request's task while still waiting for it. Whoever answers first is believed.
    fn hedge(&mut self, id: u64) {
        if let Some(pending) = self.pending.get_mut(&id).filter(|pending| !pending.released) {
            pending.released = true;
            let assignment = pending.assignment.clone();
            self.release_task(&assignment.task);
        }
    }

    /// Fills every peer's pipeline. Returns whether the backlog's limit held any request back.
    pub(crate) fn dispatch(&mut self) -> bool {
        let Some(idle) = self.fill() else { return true };
        let held_up = self.pending_ids(|pending| self.is_held_up(pending, &idle));
        for id in &held_up {
            self.hedge(*id);
        }
        !held_up.is_empty() && self.fill().is_none()
    }

    /// Whether one of the `idle` peers should be asked for what `pending` is waiting for.
    fn is_held_up(&self, pending: &Pending, idle: &[PeerId]) -> bool {
        if pending.released {
            return false;
        }
        let Assignment { task, pivot, expected_bytes, .. } = &*pending.assignment;
        let holder = self.peers.get(&pending.peer);
        let is_blocks = matches!(task, Task::Blocks(_));
        let untried = holder.is_none_or(|peer| peer.round_trip().is_none());
        let late = self.now > pending.late_at()
            || (is_blocks && untried && self.now > pending.sent + FIRST_BLOCK_WAIT);
        // Peers are idle when each step waits for the last: at the end of a download, and at the
        // narrow levels of a heal. Enough doubtful peers, each given its time, would hold that up
        // for ever.
        let doubted = !is_blocks && !holder.is_some_and(Peer::is_sound);
        // One that is overdue may well take as long again.
        let wait = pending.due.checked_sub(self.now).unwrap_or(self.now - pending.sent);

        let is_able = |peer: &Peer| match task {
            Task::Blocks(numbers) => peer.has_block(numbers.start),
            _ => peer.roots.is_some() && (pivot.root.is_zero() || late || peer.holds(pivot.number)),
        };
        let is_much_faster = |peer: &Peer| {
            let instead = peer.due(*expected_bytes, self.now) - self.now;
            peer.round_trip().is_some() && instead * HEDGE_GAIN + LATE_SLACK < wait
        };
        let mut others = idle.iter().filter(|id| **id != pending.peer).map(|id| &self.peers[id]);
        others.any(|peer| {
            is_able(peer) && (late || (doubted && peer.is_sound()) || is_much_faster(peer))
        })
    }

    /// Gives out work, each piece to the peer that would deliver it first. Returns the peers that
    /// have room and got none, or nothing if the backlog's limit was reached first.
    fn fill(&mut self) -> Option<Vec<PeerId>> {
        let now = self.now;
        let Some(work) = &self.work else { return Some(Vec::new()) };
        let ending = work.accounts.total_bytes().is_some() || work.accounts.open().is_empty();
        let seconds_left =
            if ending { work.free_bytes() / self.total_rate().max(1.0) } else { f64::MAX };
        let mut coming = self.coming_bytes();

        let rank = |id: PeerId, peer: &Peer| {
            let bytes = peer.brief_size() / RANKING_SHARE;
            peer.has_room(now).then(|| Reverse((peer.due(bytes, now), id)))
        };
        let mut ready: BinaryHeap<_> =
            self.peers.iter().filter_map(|(id, peer)| rank(*id, peer)).collect();
        let mut idle = Vec::new();
        while let Some(Reverse((_, id))) = ready.pop() {
            let (peer, work) = (&self.peers[&id], self.work.as_mut()?);
            let size = peer.request_size(seconds_left);
            if !work.backlog.may_ask_for(coming + size) {
                return None;
            }
            let blocks = self.follow.take(peer, &self.blocks, size);
            let Some(assignment) = blocks.or_else(|| work.take(peer, size)) else {
                idle.push(id);
                continue;
            };
            coming += assignment.backlog_bytes();
            self.send(id, assignment);
            ready.extend(rank(id, &self.peers[&id]));
        }
        Some(idle)
    }

    /// The room in the backlog that is kept for replies which are on time or waiting.
    fn coming_bytes(&self) -> usize {
        let on_time = self.pending.values().filter(|pending| self.now <= pending.late_at());
        let expected: usize = on_time.map(|pending| pending.assignment.backlog_bytes()).sum();
        expected + self.arrived.iter().map(|(arrived, _)| arrived.bytes).sum::<usize>()
    }

    fn send(&mut self, id: PeerId, assignment: Assignment) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let encoding =
            if peer.lark && self.config.packed { Encoding::Packed } else { Encoding::Snap };
        self.requests_sent += 1;
        let request = assignment.request().encode(self.requests_sent, encoding);
        self.actions.push(Action::Send(id, request));
        let sent = self.now;
        let due = peer.ask(assignment.expected_bytes, sent);
        let pending =
            Pending { peer: id, assignment: Arc::new(assignment), sent, due, released: false };
        self.pending.insert(self.requests_sent, pending);
    }
}
