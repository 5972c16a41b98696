//! Which roots and blocks a peer says that it has. Nothing here is verified.

use std::ops::{Range, RangeInclusive};

use larkspur_chain::{Chunking, Header};
use larkspur_wire::ChunkSet;

use crate::earlier_roots::EarlierRoots;

/// A node of version 0.1.0 on a slow uplink offers only the blocks that it knows us to have, and one more in our
/// turn. It hears of ours late, so its offer may end this far before the block that we need.
const TRAILING_BLOCKS: u64 = 4;

/// The numbers of the roots and blocks that one peer offers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holdings {
    roots: Option<RangeInclusive<u64>>,
    earlier_roots: EarlierRoots,
    /// Whether it has sent `Stored`, and the roots that it serves only by hash.
    answers_by_hash: bool,
    stored_roots: Option<RangeInclusive<u64>>,
    /// The oldest of the first roots that it announced.
    first_root: Option<u64>,
    blocks: Option<RangeInclusive<u64>>,
    /// What it has of other blocks, by number, if it answers `GetChunks`.
    chunks: Option<Vec<(u64, ChunkSet)>>,
    /// The first of its blocks that we fetch in chunks, and so must not ask it for whole.
    chunked_from: Option<u64>,
    /// The first block that is left to nearer peers for now.
    passed_over_from: Option<u64>,
    /// The epoch from which it should have handovers, to judge by a header that we cannot check.
    handovers_from: Option<u64>,
    state_bytes: Option<u64>,
    /// By how many roots a peer that cannot announce them is taken to be behind us.
    lag: u64,
    /// The newest root that it has served.
    served: Option<u64>,
    /// The last root that it refused, unless it has served that since.
    refused: Option<u64>,
    /// The number after the last access list that a peer which cannot announce them has refused.
    lists_from: u64,
    /// The first list that it refused without having been as far. It may just have been late with that block.
    awaited_list: Option<u64>,
}

impl Holdings {
    pub(crate) fn roots(&self) -> Option<RangeInclusive<u64>> {
        let (oldest, newest) = self.roots.clone()?.into_inner();
        match self.lag {
            0 => Some(oldest..=newest),
            lag => Some(oldest..=newest.saturating_sub(lag).max(oldest)),
        }
    }

    pub(crate) fn earlier_roots(&self) -> &EarlierRoots {
        &self.earlier_roots
    }

    pub(crate) fn answers_by_hash(&self) -> bool {
        self.answers_by_hash
    }

    pub(crate) fn stored_roots(&self) -> Option<&RangeInclusive<u64>> {
        self.stored_roots.as_ref()
    }

    /// Takes in the peer's `Stored` message.
    pub(crate) fn announced_stored(&mut self, roots: Option<RangeInclusive<u64>>) {
        self.answers_by_hash = true;
        self.stored_roots = roots;
    }

    /// The newest root that a heal could get from it, in either way.
    pub(crate) fn newest_state(&self) -> Option<u64> {
        self.newest_root().or(self.stored_roots().map(|roots| *roots.end()))
    }

    pub(crate) fn blocks(&self) -> Option<RangeInclusive<u64>> {
        self.blocks.clone()
    }

    /// Those of its blocks that it may be asked for whole.
    pub(super) fn whole_blocks(&self) -> Option<RangeInclusive<u64>> {
        self.blocks_before(self.chunked_from)
    }

    /// Those whose headers it may be asked for, so that they can come in chunks.
    pub(super) fn chunked_blocks(&self) -> Option<RangeInclusive<u64>> {
        self.blocks_before(None).filter(|_| self.chunks.is_some())
    }

    fn blocks_before(&self, end: Option<u64>) -> Option<RangeInclusive<u64>> {
        let (first, last) = self.blocks()?.into_inner();
        let end = end.into_iter().chain(self.passed_over_from).min();
        let last = end.map_or(Some(last), |end| end.checked_sub(1))?.min(last);
        (first <= last).then_some(first..=last)
    }

    pub(super) fn pass_over_from(&mut self, number: Option<u64>) {
        self.passed_over_from = number;
    }

    pub(crate) fn set_chunked_from(&mut self, number: Option<u64>) {
        self.chunked_from = number;
    }

    /// What it has of the block that `header` names.
    pub(crate) fn chunks_of(&self, header: &Header) -> ChunkSet {
        if self.passed_over_from.is_some_and(|first| header.number >= first) {
            return ChunkSet::NONE;
        }
        if self.has_block(header.number) {
            return ChunkSet::all(Chunking::of(header));
        }
        self.part_of(header.number)
    }

    fn part_of(&self, number: u64) -> ChunkSet {
        ChunkSet::of_block(number, self.chunks.as_deref().unwrap_or_default())
    }

    /// Takes in the peer's `HaveChunks` message.
    pub(crate) fn announced_chunks(&mut self, chunks: Vec<(u64, ChunkSet)>) {
        self.chunks = Some(chunks);
    }

    pub(super) fn has_announced_chunks(&self) -> bool {
        self.chunks.is_some()
    }

    pub(crate) fn handovers_from(&self) -> Option<u64> {
        self.handovers_from
    }

    pub(super) fn set_handovers_from(&mut self, epoch: Option<u64>) {
        self.handovers_from = epoch;
    }

    pub(super) fn state_bytes(&self) -> Option<u64> {
        self.state_bytes
    }

    pub(crate) fn has_root(&self, number: u64) -> bool {
        self.roots().is_some_and(|roots| roots.contains(&number))
            || self.earlier_roots.contains(number)
    }

    /// Whether it has announced root `number` or an older one, and has since moved past it.
    pub(crate) fn has_dropped_root(&self, number: u64) -> bool {
        self.first_root.is_some_and(|first| first <= number)
            && self.newest_root() > Some(number)
            && !self.has_root(number)
    }

    pub(crate) fn has_block(&self, number: u64) -> bool {
        self.blocks.as_ref().is_some_and(|blocks| blocks.contains(&number))
    }

    /// Whether it offers block `number`, or chunks of it. A lark/1 peer that has applied it may be
    /// waiting for our turn.
    pub(crate) fn will_offer_block(&self, number: u64) -> bool {
        let has_root = self.roots().is_some_and(|roots| roots.contains(&number));
        self.has_block(number)
            || !self.part_of(number).is_empty()
            || (has_root && self.has_block(number.saturating_sub(1)))
    }

    /// Whether it offers block `number`, or may once it has heard how far we are.
    pub(crate) fn may_offer_block(&self, number: u64) -> bool {
        self.first_block_from(number.saturating_sub(TRAILING_BLOCKS)).is_some_and(|it| it <= number)
    }

    /// The oldest of its blocks from `number` on.
    pub(crate) fn first_block_from(&self, number: u64) -> Option<u64> {
        let first = number.max(*self.blocks.as_ref()?.start());
        self.has_block(first).then_some(first)
    }

    pub(crate) fn newest_root(&self) -> Option<u64> {
        self.roots().map(|roots| *roots.end())
    }

    pub(crate) fn newest_block(&self) -> Option<u64> {
        self.blocks.as_ref().map(|blocks| *blocks.end())
    }

    /// Takes in the peer's `Holding` message.
    pub(super) fn announced(
        &mut self,
        roots: Option<RangeInclusive<u64>>,
        blocks: Option<RangeInclusive<u64>>,
        state_bytes: Option<u64>,
    ) {
        self.first_root = self.first_root.or(roots.as_ref().map(|roots| *roots.start()));
        self.earlier_roots.on_announced(self.roots.take(), roots.as_ref());
        self.roots = roots;
        self.blocks = blocks;
        self.state_bytes = state_bytes;
    }

    /// A peer that speaks only snap/1 cannot say what it holds. It is taken to hold the `window`,
    /// apart from the old roots that it has refused.
    pub(super) fn assume(&mut self, window: RangeInclusive<u64>) {
        let (oldest, newest) = window.into_inner();
        self.first_root.get_or_insert(oldest);
        let refused_before = self.roots.as_ref().map_or(0, |roots| *roots.start());
        self.roots = Some(refused_before.clamp(oldest, newest)..=newest);
    }

    /// Takes in what such a peer's refusal of root `number` shows. That does not say whether the root
    /// is too old or too new. So one that `was_fresh` is taken to be on its way, unless the peer has
    /// been as far before. Otherwise its window is taken to begin after that root.
    pub(super) fn revise_assumption(&mut self, number: u64, was_fresh: bool) {
        let Some((oldest, newest)) = self.roots.clone().map(RangeInclusive::into_inner) else {
            return;
        };
        if !self.has_served_from(number) {
            if was_fresh {
                self.lag = self.lag.max(newest.saturating_sub(number));
                return;
            }
            self.lag = 0;
        }
        if number < newest {
            self.roots = Some((number + 1).max(oldest)..=newest);
        }
    }

    /// Such a peer is taken to hold the access lists with these `numbers`, after any that it has refused.
    pub(super) fn assume_lists(&mut self, numbers: &RangeInclusive<u64>) {
        let lists = self.lists_from.max(*numbers.start())..=*numbers.end();
        self.blocks = Some(lists).filter(|lists| !lists.is_empty());
    }

    pub(super) fn forget_blocks(&mut self) {
        self.blocks = None;
    }

    /// It is not asked for these lists again, since the heal that takes their place may have nobody else to
    /// ask. But it is if that heal shows that it has got to their block since.
    pub(super) fn on_lists_refused(&mut self, numbers: Range<u64>) {
        if !self.has_served_from(numbers.start) {
            self.awaited_list.get_or_insert(numbers.start);
        }
        self.lists_from = self.lists_from.max(numbers.end);
        if let Some(lists) = self.blocks() {
            self.assume_lists(&lists);
        }
    }

    /// Forgets what it has served and refused from `number` on, since those numbers now mean other blocks.
    pub(crate) fn on_reorganised(&mut self, number: u64) {
        self.served = self.served.min(number.checked_sub(1));
        self.lists_from = self.lists_from.min(number);
        self.awaited_list.take_if(|first| *first >= number);
    }

    pub(super) fn on_refused(&mut self, number: u64) {
        self.refused = Some(number);
        if self.earlier_roots.contains(number) {
            self.earlier_roots.forget_to(number);
        }
    }

    pub(super) fn on_served(&mut self, number: u64) {
        let was_refused = self.refused.take_if(|refused| *refused == number).is_some();
        // It had a new root at the first try, so it may have caught up.
        if !was_refused && !self.has_served_from(number) {
            self.lag = self.lag.saturating_sub(1);
        }
        self.served = self.served.max(Some(number));
        if let Some(first) = self.awaited_list.take_if(|first| *first <= number) {
            self.lists_from = first;
            self.assume_lists(&(first..=self.newest_block().unwrap_or(0).max(number)));
        }
    }

    /// Whether it has served root `number`, or a later one.
    pub(crate) fn has_served_from(&self, number: u64) -> bool {
        self.served >= Some(number)
    }

    pub(super) fn refused(&self) -> Option<u64> {
        self.refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assumed(window: RangeInclusive<u64>) -> Holdings {
        let mut holdings = Holdings::default();
        holdings.assume(window);
        holdings
    }

    #[test]
    fn a_peer_that_cannot_announce_is_not_asked_again_for_a_root_that_it_refused() {
        let mut holdings = assumed(10..=20);
        holdings.revise_assumption(14, false);
        holdings.assume(11..=21);
        assert_eq!(holdings.roots(), Some(15..=21));
        // It may just not have the newest root yet.
        holdings.revise_assumption(21, true);
        assert_eq!(holdings.roots(), Some(15..=21));
    }

    #[test]
    fn a_fresh_root_that_it_refuses_is_too_old_only_if_it_has_served_one_as_new() {
        let mut holdings = assumed(10..=20);
        holdings.revise_assumption(18, true);
        holdings.assume(11..=21);
        assert_eq!(holdings.roots(), Some(11..=19));
        holdings.on_served(19);
        assert_eq!(holdings.roots(), Some(11..=20));
        holdings.revise_assumption(18, true);
        assert_eq!(holdings.roots(), Some(19..=20));
    }
}
