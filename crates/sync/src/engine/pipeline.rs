//! The work that each step hands out: requests, verifications, writes and checkpoints.

use larkspur_store::ChainNotes;

use super::Engine;
use crate::event::{Action, Job, Offence};
use crate::phase::Context;

impl Engine {
    /// Takes the store as far as it can go without another reply.
    pub(super) fn advance_store(&mut self) {
        let Some(syncer) = &mut self.syncer else { return };
        let now = self.clock.now();
        let prefetches = syncer.take_prefetch_results();
        for (id, peer) in self.peers.iter_mut() {
            if let Some(bytes) = prefetches.used_bytes.get(&id) {
                peer.on_prefetch_used(*bytes, now);
            }
            if prefetches.missed.contains(&id) {
                peer.on_prefetch_missed(now);
            }
        }
        self.peers.review_allowances(now);
        self.requests.expire(&mut self.peers, now);
        let chain = &self.chain;
        let peers = &self.peers;
        let requests = &self.requests;
        let context = Context { chain, peers, requests, now, unix_ms: self.clock.unix_ms() };
        syncer.advance(context);
        if let Some(pivot) = syncer.take_pivot_to_share(context) {
            self.actions.push(Action::Share { pivot, nodes: self.requests.nodes().clone() });
        }
        let sketches = std::iter::from_fn(|| syncer.next_to_sketch());
        let sketches = sketches.map(|job| job.for_opening(self.openings));
        self.actions.extend(sketches.map(Job::Sketch).map(Action::Run));
        if let Some(job) = syncer.next_to_read_ahead(context) {
            self.actions.push(Action::Run(Job::ReadAhead(job)));
        }
        let mut writes = syncer.take_writes(self.requests.verifying_bytes() > 0, now);
        for write in &mut writes {
            write.given_up = self.chain.released_anchor();
        }
        self.actions.extend(writes.into_iter().map(Job::Write).map(Action::Run));
        for (_, peer) in self.peers.iter_mut() {
            peer.set_spared(syncer.spares(peer));
        }
    }

    /// This comes after all else that a step can hear a header from, since the next step may be a second away.
    pub(super) fn review_readiness(&mut self) {
        let Some(syncer) = &mut self.syncer else { return };
        let now = self.clock.now();
        if let Some(ready) = syncer.update_readiness(Context {
            chain: &self.chain,
            peers: &self.peers,
            requests: &self.requests,
            now,
            unix_ms: self.clock.unix_ms(),
        }) {
            self.actions.push(Action::Ready(ready));
        }
    }

    /// Fills the room in the backlog, first with replies that wait and then with new requests, and
    /// begins a checkpoint if one is due, or there are `notes` to save.
    pub(super) fn run_pipeline(&mut self, notes: Option<ChainNotes>) {
        let Some(syncer) = &mut self.syncer else { return };
        let now = self.clock.now();
        let backlog = syncer.backlog();
        while !syncer.is_writer_late(now)
            && let Some(verify) = self.requests.next_to_verify(backlog)
        {
            self.actions.push(Action::Run(Job::Verify(verify)));
        }
        self.requests.set_blocks_are_slow(self.writer_load.is_the_limit());
        let dispatched = self.requests.dispatch(&mut self.peers, syncer, backlog, now);
        self.actions
            .extend(dispatched.requests.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
        let stalls =
            dispatched.stalls.into_iter().filter(|(peer, _)| self.peers.get(*peer).is_some());
        self.actions.extend(stalls.map(|(peer, held)| Action::Blame(peer, Offence::Stall(held))));

        let replies_wait = self.requests.replies_wait();
        let behind = backlog.plus_queued(self.requests.verifying_bytes()).is_behind();
        self.recorder.set_held_back(replies_wait || (dispatched.out_of_room && behind));
        if let Some(checkpoint) =
            syncer.begin_checkpoint(self.chain.headers(), notes, now, replies_wait)
        {
            if let Some(notes) = &checkpoint.notes {
                self.chain.on_saving_notes(ChainNotes::clone(notes), now);
            }
            self.actions.push(Action::Run(Job::Checkpoint(checkpoint)));
        }
    }
}
