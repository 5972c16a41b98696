//! Chunks that an earlier run has saved, until their blocks are wanted. Nothing in them is trusted.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_wire::{Chunks, MAX_CHUNKED_BLOCKS};
use parking_lot::Mutex;

use crate::chain::Chain;

/// By block number. Clones share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct SavedChunks(Arc<Mutex<BTreeMap<u64, Chunks>>>);

impl SavedChunks {
    pub(crate) fn insert(&self, chunks: Chunks) {
        self.0.lock().insert(chunks.number, chunks);
    }

    pub(crate) fn contains(&self, number: u64) -> bool {
        self.0.lock().contains_key(&number)
    }

    pub(super) fn take(&self, number: u64) -> Option<Chunks> {
        self.0.lock().remove(&number)
    }

    /// Drops those of blocks that have come, that the store has passed, or that are far ahead of the chain.
    pub(super) fn review(&self, chain: &Chain) {
        let Some(head) = chain.heard_head() else { return };
        let first = chain.base().map_or(0, |base| base.number.saturating_add(1));
        let needed = first..=head.number.saturating_add(MAX_CHUNKED_BLOCKS as u64);
        self.0
            .lock()
            .retain(|number, _| needed.contains(number) && !chain.blocks().contains(*number));
    }
}
