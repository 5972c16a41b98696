//! Blocks that have been verified and are not applied yet.
//!
//! Blocks are fetched from several peers at once, so one can overtake another, and then waits for as
//! long as peers withhold the earlier one. It is verified data like any other, so a checkpoint saves
//! it. Most blocks are applied long before that is due, and are never saved.
//!
//! If the earlier one leaves the window, the node turns to later blocks. But a validator or a peer's block
//! log can still bring it, so those that wait for it stay saved, as far as there is room. So do those that were
//! replayed over a heal which can still be rolled back.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_chain::TrustedHeader;
use larkspur_store::SavedBlock;

use crate::chain::Blocks;
use crate::held::Held;

/// Which of the blocks in memory a crash would lose.
#[derive(Debug)]
pub(crate) struct WaitingBlocks {
    blocks: Blocks,
    /// When each block arrived that is not saved. One that is not needed now may be again,
    /// since a heal can end before its pivot, or be rolled back.
    unsaved: BTreeMap<u64, Duration>,
    /// The number of the last block that is saved, if any is.
    last_saved: Option<u64>,
    /// The first block from `next` on that is not saved, and the same once the checkpoint under way has ended.
    saved_before: u64,
    saving_before: u64,
    /// The first block that the node would fetch if it crashed now.
    next: u64,
    /// The first of those that can be applied to the tip, or to the base under it.
    first_for_tip: u64,
    /// The room for saved blocks.
    max_bytes: usize,
}

impl WaitingBlocks {
    /// For a store that has just been opened, with `saved` blocks. Any in memory are left from the
    /// last opening, and have waited long enough.
    pub(crate) fn new(blocks: Blocks, saved: &[SavedBlock], max_bytes: usize) -> Self {
        let unsaved = blocks.all_from(0).into_iter();
        Self {
            unsaved: unsaved.map(|it| (it.signed.header.number, Duration::ZERO)).collect(),
            last_saved: saved.last().map(|it| it.signed.header.number),
            saved_before: 0,
            saving_before: 0,
            next: 0,
            first_for_tip: 0,
            max_bytes,
            blocks,
        }
    }

    pub(crate) fn on_block(&mut self, number: u64, now: Duration) {
        if !self.blocks.contains(number) {
            self.unsaved.insert(number, now);
        }
    }

    /// Takes in where the store stands, and the `oldest` number of the window. Unless the window has
    /// the block after the tip, the node goes on with block `next_to_roll`. It would try the tip on disk again
    /// after a crash, even one that the follower has given up.
    pub(crate) fn review(&mut self, held: &Held, oldest: u64, next_to_roll: u64) {
        let after = |header: &TrustedHeader| header.number.saturating_add(1);
        let after_tip = held.tip.as_ref().map(after);
        let base = held.position.base().filter(|_| held.position.has_base());
        // A replay that has begun goes on with its blocks, however old they are.
        let is_replaying = held.position.progress().replayed.is_some();
        self.next = after_tip.filter(|it| is_replaying || *it >= oldest).unwrap_or(next_to_roll);
        self.first_for_tip = after_tip.map_or(u64::MAX, |number| base.map_or(number, after));
        self.unsaved = self.unsaved.split_off(&oldest.min(self.first_needed()));
    }

    /// The first block that the node might fetch if it crashed now.
    fn first_needed(&self) -> u64 {
        self.next.min(self.first_for_tip)
    }

    fn is_needed(&self, number: u64) -> bool {
        number >= self.first_needed()
    }

    /// Since when the saved blocks have been out of date, if they are.
    pub(crate) fn unsaved_since(&self) -> Option<Duration> {
        let needed = self.unsaved.iter().filter(|(number, _)| self.is_needed(**number));
        let since = needed.map(|(_, arrived)| *arrived).min();
        if since.is_none() && self.last_saved.is_some_and(|last| !self.is_needed(last)) {
            return Some(Duration::ZERO);
        }
        since
    }

    /// Notes that a checkpoint has ended.
    pub(crate) fn on_saved(&mut self) {
        self.saved_before = self.saving_before;
    }

    /// The blocks that wait are durable up to this number.
    pub(crate) fn saved_before(&self) -> u64 {
        self.saved_before
    }

    /// The blocks to save in place of those that are saved.
    pub(crate) fn take(&mut self) -> Vec<SavedBlock> {
        let mut waiting = Vec::new();
        let mut bytes = 0;
        for saved in self.blocks.all_from(self.first_needed()).into_iter().rev() {
            let number = saved.signed.header.number;
            let has_room = bytes + saved.block.len() <= self.max_bytes;
            if number >= self.next || has_room {
                bytes += saved.block.len();
                waiting.push(saved);
            }
        }
        waiting.reverse();
        let numbers = waiting.iter().map(SavedBlock::number);
        self.saving_before =
            numbers.fold(self.next, |end, number| end.saturating_add((number == end).into()));
        let mut unsaved = std::mem::take(&mut self.unsaved);
        unsaved.retain(|number, _| !self.is_needed(*number));
        self.unsaved = unsaved;
        self.last_saved = waiting.last().map(|it| it.signed.header.number);
        waiting
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;
    use larkspur_chain::Header;
    use larkspur_simfs::SimFs;
    use larkspur_store::{Options, Position, Progress, Replayed};

    use super::*;

    fn header(number: u64) -> TrustedHeader {
        TrustedHeader::vouched(Header { number, ..Header::default() }, B256::ZERO)
    }

    #[test]
    fn a_replay_that_has_begun_keeps_all_its_blocks_saved_though_they_are_before_the_window() {
        let blocks = Blocks::default();
        for number in (1..=20).chain([500]) {
            blocks.insert(header(number), vec![0; 100].into());
        }
        let saved = |replayed| {
            let store = SimFs::default().open_store(Options::default()).unwrap();
            let position =
                Position::Moving(header(0), Progress { replayed, ..Progress::default() });
            let held = Held { position, tip: Some(header(0)), ..Held::of(&store) };
            let mut waiting = WaitingBlocks::new(blocks.clone(), &[], 500);
            waiting.review(&held, 400, u64::MAX);
            waiting.take().len()
        };
        let zero = B256::ZERO;
        let replayed = Replayed { last: zero, account: zero, slot: zero, root: None };
        assert_eq!(saved(Some(Box::new(replayed))), 21);
        assert_eq!(saved(None), 5);
    }
}
