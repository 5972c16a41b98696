//! What peers have sent, once it is verified, and the tasks that they are given.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_store::Packed;
use larkspur_trie::NodeName;
use larkspur_wire::PeerId;

use super::{Mode, Syncer};
use crate::Subnet;
use crate::jobs::{HealReply, ReadSketches, Sketches};
use crate::snap::PrefetchResults;
use crate::task::{Assignment, Capacity, Pivot, Place, Task, TaskSource};

impl Syncer {
    /// Notes that the headers or the peers' holdings have changed.
    pub(crate) fn reconsider_pivot(&mut self) {
        self.pivot.reconsider();
    }

    /// Notes that one of our `peers` has refused `task`, perhaps because it has lost the pivot.
    pub(crate) fn on_refused(&mut self, task: &Task, peers: usize) {
        self.snap.on_refused(task, peers);
        self.reconsider_pivot();
    }

    /// Notes that a reply to `task` from `subnet` did not verify. Returns whether the fault is more
    /// likely ours, in which case that part of the sync starts again from the root.
    pub(crate) fn on_forgery(
        &mut self,
        task: &Task,
        subnet: Subnet,
        connected: &BTreeSet<Subnet>,
    ) -> bool {
        self.snap.on_forgery(task, subnet, connected)
    }

    /// See [`SnapSync::start_afresh`].
    pub(crate) fn start_afresh(&mut self) {
        self.snap.start_afresh();
    }

    /// Writes what is still needed of verified ranges or code. Returns whether any was.
    pub(crate) fn accept(
        &mut self,
        assignment: &Assignment,
        proven: Packed,
        now: Duration,
    ) -> bool {
        self.follower.on_served(self.held.position.has_lost_records(), now);
        // The write that is under way may make the store complete, and nothing may follow that.
        if matches!(self.mode, Mode::Committing { .. } | Mode::RollingBack) {
            return false;
        }
        // Leaves from before the tip would undo blocks that are never replayed again.
        let is_before_tip =
            self.follower.tip().is_some_and(|tip| assignment.pivot.number < tip.number);
        // Only a peer that ignores the request's size sends more leaves than a crash may cost.
        let is_too_large = proven.bytes() > self.backlog.limit_bytes();
        if (is_before_tip || is_too_large) && !matches!(assignment.task, Task::ByteCodes(_)) {
            return false;
        }
        let write = self.outbox.write_for(assignment.pivot, &self.backlog);
        let Some(proven) = self.snap.accept(assignment, proven, write) else { return false };
        self.before_write();
        self.outbox.push_proven(proven, assignment.pivot, &mut self.backlog, now);
        true
    }

    /// Takes in what `from` has answered for nodes of heal pass `pass`, and returns the liars found.
    pub(crate) fn accept_healed(
        &mut self,
        pass: u64,
        reply: HealReply,
        from: PeerId,
        now: Duration,
    ) -> BTreeSet<PeerId> {
        if !reply.proven.is_empty() {
            self.follower.on_served(self.held.position.has_lost_records(), now);
        }
        if self.snap.unwritten_bytes() == 0 {
            self.healed_since = Some(now);
        }
        self.snap.accept_healed(pass, reply, from)
    }

    /// Takes in the `nodes` that came for the prefetches at `places`, each with its hash.
    pub(crate) fn accept_prefetched(
        &mut self,
        pass: u64,
        places: &[Place],
        nodes: Vec<(B256, Bytes)>,
        from: PeerId,
        now: Duration,
    ) {
        if self.snap.unwritten_bytes() == 0 {
            self.healed_since = Some(now);
        }
        self.snap.accept_prefetched(pass, places, nodes, from);
    }

    /// What has come of the answers to prefetches since the last call.
    pub(crate) fn take_prefetch_results(&mut self) -> PrefetchResults {
        self.snap.take_prefetch_results()
    }

    /// The next job that reads the store for the heal pass, if there is one.
    pub(crate) fn next_to_sketch(&mut self) -> Option<ReadSketches> {
        self.snap.next_to_sketch()
    }

    pub(crate) fn on_sketched(&mut self, sketches: Sketches) {
        self.snap.on_sketched(sketches);
    }

    /// Notes that the node with this `name` has been rebuilt, and is among the verified ones.
    pub(crate) fn on_rebuilt(&mut self, name: &NodeName) {
        self.snap.on_rebuilt(name);
    }

    /// The numbers of the blocks that are to be fetched, unless they have come.
    pub(crate) fn wanted_blocks(&self) -> Range<u64> {
        self.fetcher.wanted()
    }

    /// Notes that new chunks of block `number` have arrived.
    pub(crate) fn on_chunks(&mut self, number: u64, now: Duration) {
        self.fetcher.on_chunks(now);
        self.follower.on_delivery(number);
    }

    /// Notes that an access list of this size has arrived, before the chain takes it in.
    pub(crate) fn on_list(&mut self, header: &TrustedHeader, bytes: usize, now: Duration) {
        self.fetcher.measure(bytes);
        self.waiting_blocks.on_block(header.number, now);
    }

    /// Notes that a block has arrived, before the chain takes it in.
    pub(crate) fn on_block(&mut self, header: &TrustedHeader, now: Duration) {
        self.fetcher.measure(header.block_bytes as usize);
        self.gathering.on_block(header.block_bytes);
        self.waiting_blocks.on_block(header.number, now);
    }
}

impl TaskSource for Syncer {
    /// Blocks come first: they are small, and everything else gets staler without them.
    fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        self.fetcher.take(peer).or_else(|| self.snap.take(peer))
    }

    fn release(&mut self, task: &Task) {
        match task {
            Task::Blocks(_) | Task::Handovers(_) => self.fetcher.release(task),
            task => self.snap.release(task),
        }
    }

    fn pivot(&self) -> Option<Pivot> {
        self.snap.pivot()
    }

    fn free_bytes(&self) -> Option<f64> {
        self.snap.known_free_bytes()
    }

    fn is_sharing(&self) -> bool {
        self.snap.is_sharing()
    }

    fn is_sharing_a_heal(&self) -> bool {
        self.snap.heal().has_fellows()
    }

    fn has_only_bulk(&self) -> bool {
        !self.fetcher.is_fetching() && !self.snap.heal().has_free()
    }

    fn rolling_waits_for(&self, Assignment { task, pivot, .. }: &Assignment) -> bool {
        let is_old = self.snap.pivot().is_some_and(|current| pivot.number < current.number);
        self.roller.is_on()
            && !self.snap.is_sharing()
            && self.snap.free_bytes() > 0.0
            && match task {
                Task::AccountRange(_) | Task::StorageRanges { .. } => is_old,
                Task::Blocks(_) | Task::Heal { .. } => true,
                _ => false,
            }
    }

    fn is_hurried(&self) -> bool {
        self.snap.is_hurried()
    }
}
