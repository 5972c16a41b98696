//! What becomes of a reply once it has been verified.

use larkspur_trie::Forgery;

use super::Engine;
use crate::chain::{Freshness, Handovers};
use crate::event::Action;
use crate::jobs::{Verdict, Verified};
use crate::peers::{Peer, Wanted};
use crate::report::Contents;
use crate::requests::Reply;
use crate::task::{Assignment, Task};

impl Engine {
    pub(super) fn on_verified(&mut self, Verified { id, verdict, proof }: Verified) {
        self.requests.remember_proof(&proof);
        let now = self.clock.now();
        let Some(reply) = self.requests.on_verified(id, &verdict, &mut self.peers, now) else {
            return;
        };
        if verdict.bytes() > 0 {
            self.recorder.on_served(now);
            if matches!(verdict, Verdict::Proven(_) | Verdict::Healed(_))
                && self
                    .peers
                    .get_mut(reply.peer())
                    .is_some_and(|it| it.holdings().roots().is_none())
            {
                self.recorder.on_served_by_joiner(verdict.bytes());
            }
            for peer in self.pardons.on_answered(reply.assignment()) {
                tracing::warn!("a peer was blamed for a hash that was wrong in our own memory");
                self.actions.push(Action::Pardon(peer));
            }
        }
        self.learn_holdings(&reply, &verdict);
        self.accept(&reply, verdict);
    }

    /// Notes what a reply shows of the roots that its peer holds. Code is asked for without a root.
    fn learn_holdings(&mut self, reply: &Reply, verdict: &Verdict) {
        let assignment @ Assignment { task, pivot, lists, .. } = reply.assignment();
        let Some(peer) = self.peers.get_mut(reply.peer()) else { return };
        match (verdict, task) {
            // It need not have the lists of an abandoned branch.
            (Verdict::Refusal | Verdict::NoLists, Task::Blocks(numbers))
                if lists.last().is_some_and(|last| self.chain.headers().contains(last)) =>
            {
                let was_busy = matches!(verdict, Verdict::Refusal)
                    && peer.excuse_as_busy(Wanted::Lists, numbers.start, reply.others_open());
                if !was_busy {
                    peer.on_lists_refused(numbers.clone());
                }
            }
            (Verdict::AccessLists(lists), _) => {
                if let Some((newest, _)) = lists.last() {
                    peer.on_list_served(newest.number);
                }
            }
            (_, Task::ByteCodes(_) | Task::Blocks(_) | Task::Handovers(_)) => {}
            // A fellow's answer is about pieces, and not about a root.
            _ if assignment.is_by_hash() && !peer.holdings().has_root(pivot.number) => {}
            _ if reply.is_for_named_diffs() => {}
            // An answer is empty also if the first prefetch was of an account that has gone.
            (_, Task::Prefetch { .. }) => {}
            (Verdict::Refusal, _) => {
                if peer.excuse_as_busy(Wanted::State, pivot.number, reply.others_open()) {
                    return;
                }
                let waited_ms = (self.clock.now() - reply.asked_at()).as_millis() as u64;
                let asked_ms = self.clock.unix_ms().saturating_sub(waited_ms);
                let header = self.chain.headers().get(pivot.number);
                let freshness = Freshness(self.config.max_age());
                let was_fresh = header.is_some_and(|header| freshness.admits(header, asked_ms));
                peer.on_root_refused(pivot.number, was_fresh);
            }
            (Verdict::Proven(_) | Verdict::Healed(_), _) => peer.on_root_served(pivot.number),
            _ => {}
        }
    }

    /// Passes on what a reply has proven.
    fn accept(&mut self, reply: &Reply, verdict: Verdict) {
        let Some(syncer) = &mut self.syncer else { return };
        let assignment = reply.assignment();
        match (verdict, &assignment.task) {
            (Verdict::OwnFault, _) => {
                tracing::warn!("a hash was damaged in our own memory; healing again from the root");
                syncer.start_afresh();
            }
            (Verdict::Lie(forgery), _) => self.on_forgery(reply, &forgery),
            (Verdict::Refusal, Task::Handovers(first)) => {
                self.chain.on_handovers(reply.peer(), *first, &Handovers::Verified(Vec::new()))
            }
            (Verdict::Handovers(answer), Task::Handovers(first)) => {
                self.chain.on_handovers(reply.peer(), *first, &answer);
                self.on_offers_changed();
            }
            (Verdict::Refusal, Task::Prefetch { pass, places }) => {
                syncer.accept_prefetched(*pass, places, Vec::new(), reply.peer(), self.clock.now());
                syncer.reconsider_pivot();
            }
            (Verdict::Refusal | Verdict::NoLists, task) => {
                // That a fellow refuses a code seldom shows the code to be large, but a stranded node has no other sign.
                let is_stranded = syncer.snap().is_stranded();
                let counts = |peer: &Peer| is_stranded || !peer.is_joining();
                if self.peers.get(reply.peer()).is_none_or(counts) {
                    syncer.on_refused(task, self.peers.all().filter(|peer| counts(peer)).count());
                }
            }
            (Verdict::Proven(proven), _) => {
                let contents = Contents::of(&proven);
                if syncer.accept(assignment, *proven, self.clock.now()) {
                    self.recorder.on_accepted(reply, contents, syncer.snap());
                    if !self.peers.get(reply.peer()).is_some_and(|peer| peer.is_fellow()) {
                        syncer.on_brought(assignment.pivot, self.clock.now());
                    }
                }
            }
            (Verdict::Healed(healed), Task::Heal { pass, .. }) => {
                let liars = syncer.accept_healed(*pass, healed, reply.peer(), self.clock.now());
                self.recorder.on_healed(reply.bytes());
                for liar in liars {
                    self.on_lie(liar, &"the true nodes refute its diff");
                }
            }
            (Verdict::Prefetched(nodes), Task::Prefetch { pass, places }) => {
                syncer.accept_prefetched(*pass, places, nodes, reply.peer(), self.clock.now());
                self.recorder.on_healed(reply.bytes());
            }
            (
                verdict @ (Verdict::Healed(_) | Verdict::Prefetched(_) | Verdict::Handovers(_)),
                task,
            ) => {
                unreachable!("{verdict:?} was verified for {task:?}")
            }
            (Verdict::Blocks(blocks), _) => {
                for (header, block) in blocks {
                    syncer.on_block(&header, self.clock.now());
                    self.chain.insert_block(header, block);
                }
                self.on_offers_changed();
            }
            (Verdict::AccessLists(lists), _) => {
                for (header, list) in lists {
                    syncer.on_list(&header, list.len(), self.clock.now());
                    self.chain.insert_list(header, list);
                }
                self.on_offers_changed();
            }
        }
    }

    /// Blames the peer, unless the fault may be ours.
    fn on_forgery(&mut self, reply: &Reply, forgery: &Forgery) {
        let Some(syncer) = &mut self.syncer else { return };
        let assignment = reply.assignment();
        if self.pardons.was_mistaken(assignment) {
            return;
        }
        let subnet = self.peers.sender_mut(reply.peer()).map(|peer| peer.connection().subnet);
        let connected = self.peers.all().map(|peer| peer.connection().subnet).collect();
        if subnet.is_some_and(|subnet| syncer.on_forgery(&assignment.task, subnet, &connected)) {
            tracing::warn!(
                "peers keep contradicting a trie node that we hold; healing again from the root"
            );
        } else if !self.is_excused(reply, forgery) {
            self.pardons.on_blamed(reply.peer(), assignment);
            self.on_lie(reply.peer(), forgery);
        }
    }

    /// Whether a reply that does not verify counts only as a failure. go-ethereum cuts true storage
    /// short without a proof if it imports a block while it answers.
    fn is_excused(&mut self, reply: &Reply, forgery: &Forgery) -> bool {
        matches!(reply.assignment().task, Task::StorageRanges { .. })
            && matches!(forgery, Forgery::Mismatch)
            && self.peers.sender_mut(reply.peer()).is_some_and(|peer| {
                !peer.connection().lark
                    && peer.conduct_mut().excuse_mismatch(reply.asked_at(), self.clock.now())
            })
    }
}
