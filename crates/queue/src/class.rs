//! How urgent a message is.

use std::collections::BTreeSet;

use larkspur_wire::{Raw, Request};

/// A block is new while it is one of this many newest. A peer that needs older ones is no longer synced.
const NEW_BLOCKS: u64 = 8;

/// How urgent a message is, most urgent first. On one connection, messages of one class keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Pings, gossip and our own requests.
    Control,
    /// A peer's first copy of a new block.
    Block,
    /// All other answers.
    State,
}

impl Class {
    /// The class of `raw`, unless it has [new blocks](crate::SendQueue::classify_blocks).
    pub fn of(raw: &Raw) -> Self {
        // A probe must not overtake the block that it follows, whichever class that has.
        let is_probe = raw.asks_for_blocks()
            && Request::decode(raw).is_ok_and(|(_, _, request)| request == Request::PROBE);
        let is_answer = matches!(raw.class(), Ok(larkspur_wire::Class::Response { .. }));
        if is_answer || is_probe { Self::State } else { Self::Control }
    }
}

/// The new blocks that one peer has been sent.
#[derive(Debug, Default)]
pub(crate) struct SentBlocks(BTreeSet<u64>);

impl SentBlocks {
    /// Notes an answer with the blocks of these `numbers`, and returns its class.
    pub(crate) fn add(&mut self, numbers: impl IntoIterator<Item = u64>, head: u64) -> Class {
        let is_new = |number: u64| number.abs_diff(head) < NEW_BLOCKS;
        self.0.retain(|number| is_new(*number));
        let class = |number| {
            if is_new(number) && self.0.insert(number) { Class::Block } else { Class::State }
        };
        numbers.into_iter().map(class).max().unwrap_or(Class::State)
    }
}
