//! Promise 3 for blocks, judged from the wire: a stop costs at most one checkpoint's worth of them.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_wire::{Raw, Response};

use crate::promises::{Verdict, promise};
use crate::world::Env;

/// A block that came this many checkpoint intervals before a stop has had time to be applied.
const GRACE_INTERVALS: u32 = 2;

#[derive(Default)]
pub(super) struct Refetch {
    /// When each block first reached the running process, by the hash of its header.
    received: BTreeMap<B256, Duration>,
    /// Those that the process before it had, and should have made durable.
    kept: BTreeMap<B256, Duration>,
    refetched_bytes: usize,
}

impl Refetch {
    /// Takes in a message from an honest peer.
    pub(super) fn on_message(&mut self, raw: &Raw, env: &Env<'_>) -> Verdict {
        let Ok(Response::Blocks(blocks)) = Response::decode(raw) else { return Ok(()) };
        for (signed, block) in blocks {
            let hash = signed.header.hash();
            self.received.entry(hash).or_insert(env.time.now());
            if self.kept.remove(&hash).is_some() {
                self.refetched_bytes += block.len();
            }
        }
        let bytes = self.refetched_bytes;
        promise(3, bytes <= env.setup.checkpoint_bytes, || {
            format!("a stop has cost {bytes} bytes of blocks")
        })
    }

    /// Its process ends. Nothing has held it or its disk up since `healthy_since`.
    pub(super) fn on_stopped(&mut self, healthy_since: Duration, env: &Env<'_>) {
        let grace = env.setup.checkpoint_interval * GRACE_INTERVALS;
        let mut kept = std::mem::take(&mut self.received);
        kept.retain(|_, at| healthy_since.max(*at) + grace < env.time.now());
        *self = Self { kept, ..Self::default() };
    }
}
