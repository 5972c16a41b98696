//! Finding, keeping and passing on the proof that validators have signed two chains.
//!
//! A proof that stops this node's reads is shown to every peer, whenever that connects, and a proof
//! that a peer shows counts however old its headers are.

use larkspur_chain::{Equivocation, Header, TrustedHeader};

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

    /// Counts a refused header for the number of our `own`, and does no more about it.
    pub(crate) fn report_rival(&mut self, own: Option<TrustedHeader>, second: TrustedHeader) {
        if let Some(first) = own.or_else(|| self.headers().get(second.number).cloned()) {
            self.known.equivocations.report(&Equivocation { first, second });
            self.reader.publish(self.known.clone());
        }
    }

    /// Counts it once if the validators have gone back to before the base. Only dates show that, so it is no proof for peers.
    pub(super) fn report_going_back(&mut self) {
        let Some(pair) = self.known.gone_back() else { return };
        let is_other = |seen: &Equivocation| seen.first != pair.first;
        if self.known.equivocations.latest().is_none_or(is_other) {
            self.known.equivocations.report(&pair);
        }
        if self.known.standing.gone_back.as_ref().is_none_or(is_other) {
            self.known.standing.gone_back = Some(pair);
        }
    }

    /// Ends all trust if validators who were seen to go back have since signed `header` in the place of the base.
    /// To follow them would erase confirmed blocks, so a person must choose. Returns whether they have.
    pub(super) fn stop_at_second_chain(&mut self, header: &TrustedHeader) -> bool {
        let is_replaced = |Equivocation { first: base, second: seen }: &Equivocation| {
            self.is_base(base)
                && header.number >= base.number
                && header.contradicts(base)
                // A child of the base's parent is of the first chain, and may have been refused for its date.
                && header.parent != base.parent
                && header.timestamp_ms >= seen.timestamp_ms
                && !self.is_from_future(header)
        };
        let gone_back = self.known.standing.gone_back.clone().filter(is_replaced);
        let Some(Equivocation { first, .. }) = gone_back else { return false };
        let is_kept = |it: &TrustedHeader| it.number < first.number || it.hash() == first.hash();
        self.known.headers.retain(is_kept);
        self.blocks.retain(is_kept);
        self.known.validators.record_two_chains(Equivocation { first, second: header.clone() });
        true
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
        ends_our_epoch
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
