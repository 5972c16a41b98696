//! Blocks that have been verified and are not applied yet.
//!
//! Blocks are fetched from several peers at once, so one can overtake another, and then waits for as
//! long as peers withhold the earlier one. It is verified data like any other, so a checkpoint saves
//! it. Most blocks are applied long before that is due, and are never saved.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::SignedHeader;

use crate::chain::Blocks;

/// A block as it is saved, to be checked again when it is read.
#[derive(Clone, Debug, alloy_rlp::RlpEncodable, alloy_rlp::RlpDecodable)]
pub(crate) struct SavedBlock {
    pub signed: SignedHeader,
    pub block: Bytes,
}

/// Which of the blocks in memory a crash would lose.
#[derive(Debug)]
pub(crate) struct WaitingBlocks {
    blocks: Blocks,
    /// When each block arrived that is neither applied nor saved.
    unsaved: BTreeMap<u64, Duration>,
    /// The number of the last block that is saved, if any is.
    last_saved: Option<u64>,
}

impl WaitingBlocks {
    /// For a store that has just been opened, with `saved` blocks. Any in memory are left from the
    /// last opening, and have waited long enough.
    pub(crate) fn new(blocks: Blocks, saved: &[SavedBlock]) -> Self {
        let unsaved = blocks.all_from(0).into_iter();
        Self {
            unsaved: unsaved.map(|it| (it.signed.header.number, Duration::ZERO)).collect(),
            last_saved: saved.last().map(|it| it.signed.header.number),
            blocks,
        }
    }

    pub(crate) fn on_block(&mut self, number: u64, now: Duration) {
        if !self.blocks.contains(number) {
            self.unsaved.insert(number, now);
        }
    }

    /// Since when the saved blocks have been out of date, if they are, for a store that has durably
    /// applied all blocks before `next`.
    pub(crate) fn unsaved_since(&mut self, next: u64) -> Option<Duration> {
        self.unsaved = self.unsaved.split_off(&next);
        if self.last_saved.is_some_and(|last| last < next) && self.unsaved.is_empty() {
            return Some(Duration::ZERO);
        }
        self.unsaved.values().min().copied()
    }

    /// The blocks to save in place of those that are saved.
    pub(crate) fn take(&mut self, next: u64) -> Vec<SavedBlock> {
        let waiting = self.blocks.all_from(next);
        self.unsaved.clear();
        self.last_saved = waiting.last().map(|it| it.signed.header.number);
        waiting
    }
}
