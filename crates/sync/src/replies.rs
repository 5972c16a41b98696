//! A reply's way in: matched to its request, checked when there is room, then accepted or released.

use std::collections::btree_map::Entry;
use std::fmt::Display;
use std::time::Duration;

use larkspur_trie::Proven;
use larkspur_wire::Raw;

use crate::check::Verdict;
use crate::dispatch::Pending;
use crate::task::{Assignment, Task};
use crate::{Action, Check, Checked, Engine, PeerId, Reputation};

/// What a reply may have beyond twice its budget: proofs, and one large item.
const OVERSHOOT_BYTES: usize = 1 << 20;

/// Keys that share leading bytes are larger unpacked, by about one part in this many.
const UNPACKING_GROWTH: usize = 16;

/// An unfinished answer this many times smaller than expected is a failure: its proof and its
/// round trip cost us more than it brought.
const MEAGRE: usize = 16;

/// A reply whose request is known.
#[derive(Debug)]
pub(crate) struct Arrived {
    id: u64,
    pub pending: Pending,
    /// What it counts for in the backlog.
    pub bytes: usize,
    /// How long the peer worked on it.
    took: Duration,
}

impl Engine {
    /// Matches a reply to its request, by id and by peer, before any of it is decoded.
    pub(crate) fn receive(&mut self, from: PeerId, id: u64, reply: Raw) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let pending = match self.pending.entry(id) {
            Entry::Occupied(asked) if asked.get().peer == from => asked.remove(),
            _ if peer.abandoned > 0 => {
                peer.abandoned -= 1;
                return;
            }
            _ => return self.accuse(from, &"a reply that was not asked for"),
        };
        let Assignment { task, expected_bytes, budget_bytes, .. } = &*pending.assignment;
        peer.forget(*expected_bytes, self.now);
        let took = peer.replied(pending.sent, self.now);
        let bytes = reply.payload.len() + reply.payload.len() / UNPACKING_GROWTH;
        if reply.payload.len() > budget_bytes * 2 + OVERSHOOT_BYTES
            && !matches!(task, Task::Blocks(_))
        {
            self.release(&pending);
            return self.accuse(from, &"a reply far larger than was asked for");
        }
        self.arrived.push_back((Arrived { id, pending, bytes, took }, reply));
    }

    /// Hands out the checks that the backlog has room for. Returns whether any has to wait.
    pub(crate) fn start_checks(&mut self) -> bool {
        let Some(work) = &mut self.work else { return false };
        while let Some((arrived, reply)) = self.arrived.pop_front_if(|(next, _)| {
            work.backlog.has_room(next.bytes) || work.backlog.bytes() == 0
        }) {
            work.backlog.checking_bytes += arrived.bytes;
            let assignment = arrived.pending.assignment.clone();
            let network = self.config.network.clone();
            self.actions.push(Action::Check(Check { id: arrived.id, assignment, reply, network }));
            self.checking.insert(arrived.id, arrived);
        }
        !self.arrived.is_empty()
    }

    /// Acts on a check's verdict, and frees what is left of its task.
    pub(crate) fn checked(&mut self, Checked { id, verdict }: Checked) {
        let (Some(arrived), Some(work)) = (self.checking.remove(&id), &mut self.work) else {
            return;
        };
        work.backlog.checking_bytes -= arrived.bytes;
        let assignment = &*arrived.pending.assignment;
        self.score(&arrived, &verdict);
        match (verdict, &assignment.task, &mut self.work) {
            (Verdict::Proven { proven, changed }, _, Some(work)) => {
                if let Some(account) = changed {
                    work.debts.reprove(account);
                }
                self.accept(assignment, proven, arrived.bytes);
            }
            (Verdict::Compared { nodes, bytes }, Task::Nodes { pass, .. }, Some(work)) => {
                work.accept_nodes(*pass, nodes, bytes);
                self.progress.heal_bytes += bytes as u64;
            }
            (Verdict::Blocks(blocks), ..) => {
                for (header, block) in blocks {
                    self.follow.block_bytes.add(block.len() as f64, 1.0);
                    self.blocks.insert(header.clone(), block);
                    self.learn(header);
                }
            }
            _ => {}
        }
        self.release(&arrived.pending);
    }

    fn accept(&mut self, assignment: &Assignment, proven: Proven, reply_bytes: usize) {
        let Some(work) = &mut self.work else { return };
        let bytes = proven.bytes();
        let span = proven.ranges().first().map(|range| range.span);
        let Some(write) = work.accept(assignment, proven) else { return };
        self.actions.push(write);
        if work.heal.pivot.is_some() && matches!(assignment.task, Task::Accounts(_)) {
            self.progress.heal_bytes += reply_bytes as u64;
        }
        self.tally(assignment, span, bytes);
    }

    /// Credits or blames the peer.
    fn score(&mut self, arrived: &Arrived, verdict: &Verdict) {
        let Pending { peer: id, assignment, sent, .. } = &arrived.pending;
        if let Verdict::Lie(forgery) = verdict {
            return self.accuse(*id, forgery);
        }
        let Some(peer) = self.peers.get_mut(id) else { return };
        let (bytes, task) = (verdict.bytes(), &assignment.task);
        let meagre = !verdict.completes(task) && bytes * MEAGRE < assignment.expected_bytes;
        match verdict {
            Verdict::Refusal if matches!(task, Task::Codes(_)) => {
                return peer.lacked_code(self.now);
            }
            Verdict::Refusal => {
                peer.refused(assignment.pivot.number);
                self.pivot_in_doubt = true;
                return peer.failed(*sent, self.now);
            }
            _ if meagre => peer.failed(*sent, self.now),
            // An account that may have changed is neither to the peer's credit nor its fault.
            Verdict::Proven { changed: Some(_), .. } if bytes == 0 => return,
            _ => peer.succeeded(),
        }
        peer.delivered(bytes, assignment.expected_bytes, arrived.took);
        self.served_at = self.now;
    }

    /// Records a proven lie.
    pub(crate) fn accuse(&mut self, id: PeerId, lie: &dyn Display) {
        tracing::debug!(peer = id, %lie, "a peer lied");
        self.lies += 1;
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.lied(self.now);
            peer.reputation = Reputation::Liar;
            self.actions.push(Action::Judge(id, Reputation::Liar));
        }
    }
}
