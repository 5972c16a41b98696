//! Promise 3 for blocks, judged from the wire: a stop costs none that had time to become durable.
//!
//! A block can be applied only after those before it, so its time counts from when the last of them came.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_wire::{Raw, Request, Response};

use crate::promises::{Verdict, promise};
use crate::world::Env;

/// A block that came this many checkpoint intervals before a stop has had time to be applied.
const GRACE_INTERVALS: u32 = 2;

#[derive(Default)]
pub(super) struct Refetch {
    /// The first block of each request of the running process, until an honest peer has sent it.
    awaited: BTreeSet<u64>,
    /// When each block first reached that process, by its number and its header's hash.
    received: BTreeMap<(u64, B256), Duration>,
    /// Those that the process before it should have made durable.
    kept: BTreeSet<(u64, B256)>,
}

impl Refetch {
    pub(super) fn on_sent(&mut self, raw: &Raw) {
        if raw.asks_for_blocks()
            && let Ok((_, _, Request::GetBlocks { first, .. })) = Request::decode(raw)
        {
            self.awaited.insert(first);
        }
    }

    /// Takes in a message from an honest peer.
    pub(super) fn on_message(&mut self, raw: &Raw, env: &Env<'_>) -> Verdict {
        let Ok(Response::Blocks(blocks)) = Response::decode(raw) else { return Ok(()) };
        for (signed, _) in blocks {
            let block @ (number, _) = (signed.header.number, signed.header.hash());
            promise(3, !self.kept.contains(&block), || format!("a stop has cost block {number}"))?;
            self.awaited.remove(&number);
            self.received.entry(block).or_insert(env.time.now());
        }
        Ok(())
    }

    /// Its process ends. Nothing has held it or its disk up since `healthy_since`.
    pub(super) fn on_stopped(&mut self, healthy_since: Duration, env: &Env<'_>) {
        let grace = env.setup.checkpoint_interval * GRACE_INTERVALS;
        let first_missing = self.awaited.first().copied().unwrap_or(u64::MAX);
        let has_had_time = |((number, _), at): &(&(u64, B256), &Duration)| {
            *number < first_missing && healthy_since.max(**at) + grace < env.time.now()
        };
        let kept = self.received.iter().take_while(has_had_time).map(|(block, _)| *block).collect();
        *self = Self { kept, ..Self::default() };
    }
}
