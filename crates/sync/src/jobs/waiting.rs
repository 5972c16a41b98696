//! Blocks that have been verified and are not applied yet.
//!
//! Blocks are fetched from several peers at once, so one can overtake another, and then waits for as
//! long as peers withhold the earlier one. It is verified data like any other, so a checkpoint saves
//! it. Most blocks are applied long before that is due, and are never saved.
//!
//! If the earlier one leaves the window, the node turns to later blocks. But a validator can still bring
//! it, so those that wait for it stay saved, as far as there is room. So do those that were replayed over
//! a heal which can still be rolled back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use larkspur_chain::TrustedHeader;
use larkspur_store::SavedBlock;

use crate::chain::Blocks;
use crate::held::Held;

/// Which of the blocks in memory a crash would lose.
#[derive(Debug)]
pub(crate) struct WaitingBlocks {
    blocks: Blocks,
    /// When each block of the window arrived that is not saved. One that is not needed now may be again,
    /// since a heal can end before its pivot, or be rolled back.
    unsaved: BTreeMap<u64, Duration>,
    /// The number of the last block that is saved, if any is.
    last_saved: Option<u64>,
    /// The first block that the node would fetch if it crashed now.
    next: u64,
    /// The numbers of those that were fetched to be applied to the tip, and are still in the window.
    for_tip: Range<u64>,
    /// The room for saved blocks.
    max_bytes: usize,
}

impl WaitingBlocks {
    /// For a store that has just been opened, with `saved` blocks. Any in memory are left from the
    /// last opening, and have waited long enough.
    pub(crate) fn new(blocks: Blocks, saved: &[SavedBlock], max_bytes: usize) -> Self {
        let unsaved = blocks.all_from(0).into_iter();
        let mut waiting = Self {
            unsaved: unsaved.map(|it| (it.signed.header.number, Duration::ZERO)).collect(),
            last_saved: saved.last().map(|it| it.signed.header.number),
            next: 0,
            for_tip: 0..0,
            max_bytes,
            blocks,
        };
        waiting.for_tip.end = waiting.end();
        waiting
    }

    pub(crate) fn on_block(&mut self, number: u64, now: Duration) {
        if !self.blocks.has_come(number) {
            self.unsaved.insert(number, now);
        }
    }

    /// Takes in where the store stands, and the `oldest` number of the window. Unless the window has
    /// the block after the tip, the node goes on with block `next_to_roll`. It would try the tip on disk again
    /// after a crash, even one that the follower has given up.
    pub(crate) fn review(&mut self, held: &Held, oldest: u64, next_to_roll: u64) {
        let after = |header: &TrustedHeader| header.number.saturating_add(1);
        self.next = next_to_roll;
        match held.tip.as_ref().map(after) {
            Some(after_tip) if after_tip >= oldest => {
                let base = held.position.base().filter(|_| held.position.has_base());
                self.next = after_tip;
                self.for_tip = base.map_or(after_tip, after).max(oldest)..self.end();
            }
            Some(_) => self.for_tip.start = oldest,
            None => self.for_tip = 0..0,
        }
        self.unsaved = self.unsaved.split_off(&oldest.min(self.next));
    }

    /// Whether the node might fetch block `number` if it crashed now.
    fn is_needed(&self, number: u64) -> bool {
        number >= self.next || self.for_tip.contains(&number)
    }

    /// The number after the last block that is saved or is to be.
    fn end(&self) -> u64 {
        let last = self.unsaved.keys().next_back().copied().max(self.last_saved);
        last.map_or(0, |last| last.saturating_add(1))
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

    /// The blocks to save in place of those that are saved.
    pub(crate) fn take(&mut self) -> Vec<SavedBlock> {
        let mut waiting = Vec::new();
        let mut bytes = 0;
        for saved in self.blocks.all_from(self.next.min(self.for_tip.start)).into_iter().rev() {
            let number = saved.signed.header.number;
            let has_room = bytes + saved.block.len() <= self.max_bytes;
            if number >= self.next || (self.for_tip.contains(&number) && has_room) {
                bytes += saved.block.len();
                waiting.push(saved);
            }
        }
        waiting.reverse();
        let mut unsaved = std::mem::take(&mut self.unsaved);
        unsaved.retain(|number, _| !self.is_needed(*number));
        self.unsaved = unsaved;
        self.last_saved = waiting.last().map(|it| it.signed.header.number);
        waiting
    }
}
