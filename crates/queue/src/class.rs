//! How urgent a message is.

use std::collections::BTreeMap;

use larkspur_wire::{ChunkSet, MAX_CHUNKS, Raw};

/// A block is new while it is one of this many newest. A peer that needs older ones is no longer synced.
const NEW_BLOCKS: u64 = 8;

/// How urgent a message is, most urgent first. On one connection, messages of one class keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Pings, gossip, `Busy` and our own requests.
    Control,
    /// A peer's first copy of a new block, or of its chunks.
    Block,
    /// All other answers.
    State,
}

impl Class {
    /// The class of `raw`, unless it has [new blocks](crate::SendQueue::classify_blocks).
    pub fn of(raw: &Raw) -> Self {
        let is_answer = matches!(raw.class(), Ok(larkspur_wire::Class::Response { .. }));
        if is_answer && !raw.is_busy() { Self::State } else { Self::Control }
    }
}

/// Whether block `number` is new.
pub(crate) fn is_new(number: u64, head: u64) -> bool {
    number.abs_diff(head) < NEW_BLOCKS
}

/// What one peer has been sent of each new block.
#[derive(Debug, Default)]
pub(crate) struct SentBlocks(BTreeMap<u64, ChunkSet>);

impl SentBlocks {
    /// How many chunks of block `number` it has been sent.
    pub(crate) fn count(&self, number: u64) -> usize {
        self.0.get(&number).map_or(0, |sent| sent.len())
    }

    /// Notes an answer with the blocks of these `numbers`, and returns its class.
    pub(crate) fn add(&mut self, numbers: impl IntoIterator<Item = u64>, head: u64) -> Class {
        let class = |number| self.add_chunks(number, (0..MAX_CHUNKS).collect(), head);
        numbers.into_iter().map(class).max().unwrap_or(Class::State)
    }

    /// Notes an answer with these chunks of block `number`, and returns its class.
    pub(crate) fn add_chunks(&mut self, number: u64, indices: ChunkSet, head: u64) -> Class {
        self.0.retain(|number, _| is_new(*number, head));
        if !is_new(number, head) {
            return Class::State;
        }
        let sent = self.0.entry(number).or_default();
        let is_first_copy = (*sent & indices).is_empty();
        *sent = *sent | indices;
        if is_first_copy { Class::Block } else { Class::State }
    }
}
