//! Promise 3 for blocks, judged from the wire: a stop costs none that had time to become durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_wire::{Raw, Response};

use crate::promises::{Verdict, promise};
use crate::world::Env;

/// A block that came this many checkpoint intervals before a stop has had time to become durable.
const GRACE_INTERVALS: u32 = 2;

#[derive(Default)]
pub(super) struct Refetch {
    /// When each block first reached the running process, by its number and its header's hash.
    received: BTreeMap<(u64, B256), Duration>,
    /// Those that the process before it should have made durable.
    kept: BTreeSet<(u64, B256)>,
}

impl Refetch {
    /// Takes in a message from an honest peer.
    pub(super) fn on_message(&mut self, raw: &Raw, env: &Env<'_>) -> Verdict {
        let Ok(Response::Blocks(blocks)) = Response::decode(raw) else { return Ok(()) };
        for (signed, _) in blocks {
            let block @ (number, _) = (signed.header.number, signed.header.hash());
            promise(3, !self.kept.contains(&block), || format!("a stop has cost block {number}"))?;
            self.received.entry(block).or_insert(env.time.now());
        }
        Ok(())
    }

    /// Its process ends. Nothing has held it or its disk up since `healthy_since`.
    pub(super) fn on_stopped(&mut self, healthy_since: Duration, env: &Env<'_>) {
        let grace = env.setup.checkpoint_interval * GRACE_INTERVALS;
        self.received.retain(|_, at| healthy_since.max(*at) + grace < env.time.now());
        self.kept = std::mem::take(&mut self.received).into_keys().collect();
    }
}
