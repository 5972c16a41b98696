//! The headers that come from the node's own disk: its base, its floor, and the blocks in its block log.
//!
//! They are headers like any other. If the network file vouches for them they are taken in and
//! announced, since no peer may have them. But they say nothing of where the network is, so they are
//! not the *heard* head until somebody else has shown them too.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{BlockRef, Header, SignedHeader, TrustedHeader, Verdict};
use larkspur_store::{NextBlock, SavedBlock, Submitted};

use super::origins::Origins;
use super::{Chain, Equivocations, SavedNotes, Standing};
use crate::resume::Resume;

impl Chain {
    /// Notes where a store stands that has just been opened.
    pub(crate) fn on_opened(&mut self, resume: &Resume) {
        // These came while there was no anchor to hold them against.
        let unchecked = match self.base() {
            None => Vec::from_iter(self.headers().window().cloned()),
            Some(_) => Vec::new(),
        };
        let (next_blocks, later_blocks) = resume.saved_blocks.split_at(count_next_blocks(resume));
        self.saved_blocks = later_blocks.to_vec();
        self.blocks.set_old(resume.old_blocks.clone());
        self.known.stored = resume.old_blocks.clone();
        self.known.skips = resume.notes.skips.clone();
        self.saved_notes = SavedNotes::new(*resume.notes.clone());
        self.resumed_blocks = Vec::from_iter(resume.held.position.progress().next_block);
        if let Some(tip) = resume.held.tip.as_ref().filter(|tip| tip.is_signed()) {
            self.resumed_blocks.push(NextBlock::after(tip));
        }
        self.known.standing.opened_at = [
            resume.held.tip.as_ref().filter(|tip| !tip.is_signed()).map(|tip| tip.number),
            resume.held.position.progress().next_block.map(|next| next.number),
        ];
        let judged = |own: &TrustedHeader| (own.clone(), self.known.validators.verdict(own));
        self.known.standing.base = resume.held.position.base().map(judged);
        self.known.standing.lost = resume.lost.as_ref().map(judged);
        let highest = resume.lost.as_ref().map_or(0, |lost| lost.number);
        let lost_blocks = next_blocks.iter().filter(|saved| saved.number() <= highest);
        let line = resume.logged_headers.iter().chain(lost_blocks.map(|it| &it.signed.header));
        self.known.standing.goes_on_after_restart =
            self.known.validators.goes_on_after_restart(line.rev());
        // What the node knows of the chain that is given up goes with it.
        let standing = &self.known.standing;
        let is_given_up =
            standing.declared().next().is_some_and(|(it, _)| standing.is_given_up(it));
        if is_given_up && self.known.anchor().is_none() {
            self.known.validators.forget_two_chains();
            self.known.equivocations = Equivocations::default();
            self.unannounced.clear();
        }
        self.unlinked_blocks.clear();
        if is_given_up {
            self.unlinked_blocks.extend(self.saved_blocks.drain(..).rev());
        }
        self.resume_links(resume);
        self.recover_handovers(&resume.handovers);
        for header in &unchecked {
            self.check_against_anchor(header);
        }
        if let Some(base) = self.vouched_base() {
            self.known.validators.recall(&base, self.known.unix_ms);
            self.check_for_equivocation(&base);
        }
        if self.own_headers().next().is_some() {
            self.saved_blocks.splice(..0, resume.applied_blocks.clone());
        }
        // This also recovers a handover, if a crash came before the history of validators was saved.
        self.restore_own_headers();
        for saved in next_blocks.iter().filter(|_| !is_given_up) {
            self.restore_block(saved.clone());
        }
        self.restore_lost_blocks(next_blocks);
        self.resume_hearing(resume.notes.highest.filter(|_| !is_given_up));
        // A store with blocks and no record is from an earlier release. One at block 0 is from `init`, which can also follow a loss.
        let is_original = self
            .known
            .standing
            .declared()
            .any(|(header, _)| header.number > 0 || !self.witnesses.are_needed());
        let origins = Origins::resume(resume.notes.origin.clone(), is_original, self.known.unix_ms);
        *self.witnesses.origins_mut() = origins;
        self.has_confirmed = resume.has_confirmed;
        // Who is trusted today has no say in what was confirmed.
        if let Some(Submitted { header, block }) = resume.submitted.clone()
            && !self.known.is_released(&header)
            && header.number <= self.floor()
            && (block.is_empty() || header.names_block(&block))
        {
            self.on_confirmed(header, block);
        }
        self.reader.publish(self.known.clone());
    }

    /// Takes in those of `handovers` that a crash has kept out of the saved history of validators.
    fn recover_handovers(&mut self, handovers: &[SignedHeader]) {
        let unix_ms = self.known.unix_ms;
        for signed in handovers {
            // It may be all that shows for how long its signers were in office.
            let signed_ms = signed.header.timestamp_ms.min(unix_ms);
            if signed.header.epoch == self.known.validators.newest_epoch()
                && let Ok(header) = self.known.validators.verify(signed.clone(), signed_ms)
            {
                self.known.validators.recall(&header, unix_ms);
                self.admit(&header);
            }
        }
    }

    /// Notes the store's base after a write.
    pub(crate) fn on_declared(&mut self, header: &TrustedHeader) {
        if self.known.standing.base.as_ref().is_some_and(|(base, _)| base == header) {
            return;
        }
        // Only a tip from the disk has not been checked in this run.
        let verdict = match self.headers().get(header.number) {
            Some(known) if known == header => Verdict::Vouched,
            _ => self.known.validators.verdict(header),
        };
        self.note_skip(header);
        // The store gives up the record of a confirmed block together with its anchor.
        if self.released_anchor().is_some()
            && self.base().is_none_or(|it| it.hash() != header.parent)
        {
            self.confirmed = None;
        }
        let lost = self.known.standing.lost.take();
        self.known.standing.lost =
            lost.filter(|(lost, _)| header.number < lost.number && !self.known.is_released(lost));
        self.known.standing.base = Some((header.clone(), verdict));
        self.is_crossing = false;
        // Heals go to known headers, so a rival that was only heard of first must not keep its place.
        if let Some(base) = self.vouched_base() {
            self.known.headers.put_first(&base);
        }
        self.reader.publish(self.known.clone());
    }

    /// Notes that a validator is told, or was before a restart, that its block is durable here.
    pub(crate) fn on_confirmed(&mut self, header: TrustedHeader, block: Bytes) {
        if self.has_confirmed_after(&header) {
            return;
        }
        self.has_confirmed = true;
        // The store may have it with another two thirds of the signatures.
        let known = self.headers().get(header.number).map(TrustedHeader::hash);
        if known == Some(header.hash()) && !block.is_empty() {
            self.blocks.insert(header.clone(), block.clone());
        }
        self.confirmed = Some((header, block));
    }

    /// Whether `header` is that of the newest such block. A header that was saved without its block does not count,
    /// since formats before 14 could save any header so.
    pub(crate) fn is_last_confirmed(&self, header: &TrustedHeader) -> bool {
        let last = self.confirmed.as_ref().filter(|(_, block)| !block.is_empty());
        last.is_some_and(|(last, _)| last.hash() == header.hash())
    }

    /// The number of the newest such block, or zero.
    pub(crate) fn confirmed_number(&self) -> u64 {
        self.confirmed.as_ref().map_or(0, |(header, _)| header.number)
    }

    /// Whether `header` is before the newest such block.
    pub(crate) fn has_confirmed_after(&self, header: &TrustedHeader) -> bool {
        header.number < self.confirmed_number()
    }

    /// Judges the declared headers again, since more is known of the validators.
    pub(super) fn review_base(&mut self) {
        let Standing { base, lost, .. } = &mut self.known.standing;
        for (header, verdict) in base.iter_mut().chain(lost) {
            *verdict = self.known.validators.verdict(header);
        }
    }

    /// Whether blocks may go on from `tip`, which is from the disk.
    pub(crate) fn accepts_tip(&self, tip: &TrustedHeader) -> bool {
        self.known.validators.verdict(tip) != Verdict::Contradicted
    }

    pub(crate) fn base(&self) -> Option<&TrustedHeader> {
        self.known.standing.base.as_ref().map(|(base, _)| base)
    }

    /// The headers that damage has cost the store, as far as the network file vouches for them.
    pub(super) fn vouched_lost(&self) -> impl Iterator<Item = TrustedHeader> {
        self.known.standing.lost.iter().filter_map(vouched).filter(|it| !self.is_abandoned(it))
    }

    /// The same, and the base. The store has been at these, so it may get back to one whoever is trusted today.
    pub(crate) fn own_headers(&self) -> impl Iterator<Item = TrustedHeader> {
        self.known.standing.declared().filter_map(vouched).filter(|it| !self.is_abandoned(it))
    }

    pub(super) fn vouched_base(&self) -> Option<TrustedHeader> {
        self.known.standing.base.as_ref().and_then(vouched).filter(|it| !self.is_abandoned(it))
    }

    /// Takes in those of them that are missing. One that was stale beside a fresh head comes back
    /// when that head is stale too.
    pub(crate) fn restore_own_headers(&mut self) {
        let declared = Vec::from_iter(self.own_headers());
        let declared = declared.into_iter().map(|header| (header, Bytes::new()));
        for (header, block) in self.confirmed.clone().into_iter().chain(declared) {
            let is_missing = self.headers().get(header.number).is_none()
                && header.number >= self.headers().oldest_number();
            if is_missing
                && !self.is_abandoned(&header)
                && !self.is_impossible(&header)
                && self.known.validators.signers(&header, self.known.unix_ms).is_ok()
            {
                self.insert_own(header, block);
            }
        }
    }

    /// Checks and takes in the blocks that the store had saved. They wait until a peer has sent a
    /// header, by when any handover that they need is known. Access lists wait for the root source's branch.
    pub(crate) fn restore_saved_blocks(&mut self) {
        let restore = match self.heard_head() {
            Some(head) if head.is_signed() => Self::restore_block,
            Some(head) if head.has_access_list() => Self::restore_list,
            _ => return,
        };
        for saved in std::mem::take(&mut self.saved_blocks) {
            restore(self, saved);
        }
        for saved in std::mem::take(&mut self.unlinked_blocks) {
            if self.named_hash(saved.number()) == Some(saved.signed.header.hash()) {
                restore(self, saved);
            } else if saved.number() >= self.headers().oldest_number() {
                self.unlinked_blocks.push(saved);
            }
        }
        if let Some((lower, upper)) = self.gap_above_saved() {
            self.want_link(lower, upper);
        }
    }

    /// The hash of block `number`, if a trusted header has it or names it, or links lead there from the newest.
    fn named_hash(&self, number: u64) -> Option<B256> {
        let headers = self.headers();
        let child = number.checked_add(1).and_then(|number| headers.get(number));
        let named = child.map(|it| it.parent).or(headers.get(number).map(TrustedHeader::hash));
        named.or_else(|| self.known.ancestor_at(number, headers.newest()?.parent_ref()?))
    }

    /// Whether a saved block has this `number`, and the links that show its chain are on their way.
    pub(super) fn may_have_saved(&self, number: u64) -> bool {
        self.unlinked_blocks.iter().any(|saved| saved.number() == number)
            && self.named_hash(number).is_none()
            && self
                .gap_above_saved()
                .is_some_and(|(lower, upper)| !self.is_link_unfillable(lower, upper))
    }

    /// The lowest saved block whose chain is not known, and the block that links must lead from.
    fn gap_above_saved(&self) -> Option<(BlockRef, BlockRef)> {
        let lowest = &self.unlinked_blocks.last()?.signed.header;
        let upper = self.headers().newest()?.parent_ref().filter(|it| it.number > lowest.number)?;
        Some((BlockRef { number: lowest.number, hash: lowest.hash() }, upper))
    }

    /// Checks and takes in the header of a download's last pivot.
    pub(crate) fn restore_header(&mut self, signed: SignedHeader) -> Option<TrustedHeader> {
        let header = self.known.validators.verify(signed, self.known.unix_ms).ok()?;
        if self.would_distrust(&header) || self.is_abandoned(&header) || self.is_impossible(&header)
        {
            return None;
        }
        self.insert_own(header.clone(), Bytes::new());
        Some(header)
    }

    fn restore_list(&mut self, SavedBlock { signed, block }: SavedBlock) {
        if let Some(header) = self.headers().with_list(signed.header.number)
            && header.block_hash == keccak256(&block)
        {
            self.blocks.insert(header.clone(), block);
        }
    }

    fn restore_block(&mut self, SavedBlock { signed, block }: SavedBlock) {
        if let Ok(header) = self.known.validators.verify(signed, self.known.unix_ms)
            && header.names_block(&block)
            && !self.has_lost(&header)
        {
            self.insert_own(header, block);
        }
    }

    /// Takes in those of the `saved` blocks that parent hashes lead to from a header that damage has cost the store.
    /// It has been at that header, so neither the clock nor who is trusted today has a say.
    fn restore_lost_blocks(&mut self, saved: &[SavedBlock]) {
        for lost in Vec::from_iter(self.vouched_lost()) {
            let first = saved.first().map_or(u64::MAX, SavedBlock::number);
            let line = self.known.line(&lost).take_while(|(number, _)| *number >= first);
            let line = BTreeMap::from_iter(line);
            for SavedBlock { signed, block } in saved {
                let header = TrustedHeader::of_own_disk(signed.clone(), signed.header.hash());
                if line.get(&header.number) == Some(&header.hash())
                    && !self.blocks.contains(header.number)
                    && header.names_block(block)
                {
                    self.blocks.insert(header, block.clone());
                }
            }
        }
    }

    pub(crate) fn insert_own(&mut self, header: TrustedHeader, block: Bytes) {
        let known = self.headers().get(header.number).map(TrustedHeader::hash);
        let is_heard = known == Some(header.hash()) && !self.known.is_unheard(&header);
        self.insert_block(header.clone(), block);
        if !is_heard {
            let oldest = self.headers().oldest_number();
            self.known.standing.unheard.retain(|own| own.number >= oldest);
            self.known.standing.unheard.push(header);
            self.reader.publish(self.known.clone());
        }
    }

    /// The newest trusted header that somebody else has shown us.
    pub(crate) fn heard_head(&self) -> Option<&TrustedHeader> {
        self.known.heard_head()
    }

    /// Notes that a peer or a validator has `header`.
    pub(super) fn on_heard(&mut self, header: &Header) {
        let unheard = &mut self.known.standing.unheard;
        if unheard.iter().any(|own| **own == *header) {
            unheard.retain(|own| **own != *header);
            self.reader.publish(self.known.clone());
        }
    }
}

/// A declared header, if validators whom the network file vouches for have signed it.
fn vouched((header, verdict): &(TrustedHeader, Verdict)) -> Option<TrustedHeader> {
    (*verdict == Verdict::Vouched && header.is_signed()).then(|| header.clone())
}

/// How many of the saved blocks need not wait for any peer: those that the store had applied
/// before it was damaged, and those that go on from there, or from its base.
fn count_next_blocks(resume: &Resume) -> usize {
    let Some(last) = resume.lost.as_ref().or(resume.held.position.base()) else { return 0 };
    let mut count = resume.saved_blocks.partition_point(|saved| saved.number() <= last.number);
    let mut hash = last.hash();
    while let Some(next) = resume.saved_blocks.get(count)
        && next.signed.header.parent == hash
    {
        hash = next.signed.header.hash();
        count += 1;
    }
    count
}
