//! Finding, keeping and passing on the proof that validators have signed two chains.
//!
//! A header that conflicts with the node's anchor *halts* the node, unless it is only a rival: it has the parent of one
//! of the node's own blocks, has no signed child, and neither of the two is a handover. A halted node keeps its blocks,
//! and reads and confirms nothing until a person has chosen. The proof is saved with the history of validators.
//! Only an anchor that the network file vouches for makes a proof. With any other the node waits as `unlinked`.
//!
//! A proof that stops this node's reads is shown to every peer, whenever that connects, and a proof
//! that a peer shows counts however old its headers are. A header that is dated in the future is not trusted as one yet.

use larkspur_chain::{Equivocation, Header, Relation, TrustedHeader};

use super::Chain;

impl Chain {
    /// The proofs that keep this node from answering reads.
    pub(crate) fn proofs(&self) -> impl Iterator<Item = &Equivocation> {
        let validators = &self.known.validators;
        let conflict = validators.fresh_conflict(self.known.unix_ms, self.freshness.0);
        validators.equivocation().into_iter().chain(conflict)
    }

    pub(crate) fn take_equivocations(&mut self) -> Vec<Equivocation> {
        std::mem::take(&mut self.unannounced)
    }

    pub(super) fn on_equivocation(&mut self, equivocation: Equivocation) {
        if self.known.equivocations.add(&equivocation) {
            self.known.validators.record_conflict(
                &equivocation,
                self.known.unix_ms,
                self.freshness.0,
            );
            self.unannounced.push(equivocation);
        }
    }

    /// Whether it has a proof of two chains.
    pub(crate) fn is_halted(&self) -> bool {
        self.known.validators.equivocation().is_some()
    }

    /// Halts if the trusted `header` shows a second chain. The history of validators finds the rivals of handovers.
    pub(crate) fn check_against_anchor(&mut self, header: &TrustedHeader) {
        let Some(anchor) = self.known.anchor().cloned() else { return };
        if self.is_halted()
            || self.is_from_future(header)
            || self.known.relate_to_anchor(header) != Some(Relation::Conflict)
        {
            return;
        }
        // Others may have signed that anchor, under another network file. It proves nothing against our validators.
        if !self.own_headers().any(|own| own == anchor) {
            self.bypassed_anchor = Some(anchor.hash());
            // The header is not kept, and without its link the whole gap would be fetched again for its child.
            self.note_links(&[**header]);
            return;
        }
        let is_second_chain =
            |parent| self.known.relate_to(parent, &anchor, anchor.hash()) == Relation::Conflict;
        if header.number > anchor.number
            || header.is_handover()
            || header.parent_ref().is_some_and(is_second_chain)
        {
            let proof = Equivocation { first: anchor, second: header.clone() };
            self.known.validators.record_two_chains(proof.clone());
            self.on_equivocation(proof);
            self.reader.publish(self.known.clone());
        }
    }

    /// Counts the conflicting headers that an earlier run has saved, if they are still fresh.
    pub(super) fn count_saved_conflict(&mut self) {
        let conflict = self.known.validators.fresh_conflict(self.known.unix_ms, self.freshness.0);
        if conflict.is_some_and(|conflict| self.known.equivocations.add(conflict)) {
            self.reader.publish(self.known.clone());
        }
    }

    /// Whether `header` is worth checking even if it is too old to be of any other use.
    pub(super) fn may_show_two_chains(&self, header: &Header) -> bool {
        let validators = &self.known.validators;
        let head = self.headers().newest();
        let ends_our_epoch = header.is_handover()
            && header.epoch == validators.newest_epoch()
            && head.is_some_and(|head| header.number < head.number);
        let is_below_window = header.number < self.headers().oldest_number();
        let conflicts_with = |anchor: &TrustedHeader| {
            self.known.relate_to(header.block_ref(), anchor, anchor.hash()) == Relation::Conflict
        };
        ends_our_epoch
            || self.is_above_top(header)
            || (is_below_window && self.known.anchor().is_some_and(conflicts_with))
            || header.epoch > validators.newest_epoch()
            || validators.conflicts_with_a_handover(header)
    }

    /// Checks the headers that were taken in before a handover that has just become known. Any of
    /// them may be read from, and may be past that handover.
    pub(super) fn check_against_handovers(&mut self) {
        let known = &mut self.known;
        for header in known.headers.window().filter(|header| header.is_signed()) {
            if known.validators.conflicts_with_a_handover(header) {
                known.validators.record(header, known.unix_ms, self.freshness.0);
            }
        }
    }
}
