//! Keeps a node that is stopping from leaving with the only copy of the block that it has just confirmed.
//!
//! Blocks are announced and then asked for. A follower that has only the header is behind, and cannot take over.

use std::time::Duration;

use larkspur_chain::{Chunking, Header};
use larkspur_wire::{ChunkSet, Response};
use parking_lot::{Condvar, Mutex};

/// A few round trips around the world. With the network's own wait it leaves half of a stop's time to the disk.
const PATIENCE: Duration = Duration::from_secs(1);

/// How much of the newest block has been sent to peers.
#[derive(Default)]
pub(super) struct LastBlock {
    /// Its number, and those chunks.
    sent: Mutex<(u64, ChunkSet)>,
    changed: Condvar,
}

impl LastBlock {
    /// The number of the last block that `response` has any of, and which chunks.
    pub(super) fn part_in(response: &Response) -> Option<(u64, ChunkSet)> {
        match response {
            Response::Blocks(blocks) => {
                let (signed, _) = blocks.iter().rfind(|(_, block)| !block.is_empty())?;
                Some((signed.header.number, ChunkSet::all(Chunking::of(&signed.header))))
            }
            Response::Chunks(chunks) if !chunks.indices.is_empty() => {
                Some((chunks.number, chunks.indices))
            }
            _ => None,
        }
    }

    /// Notes that these `chunks` of block `number` have been queued for a peer.
    pub(super) fn on_sent(&self, number: u64, chunks: ChunkSet) {
        let mut sent = self.sent.lock();
        if number >= sent.0 {
            *sent = (number, chunks | ChunkSet::of_block(number, &[*sent]));
            self.changed.notify_all();
        }
    }

    /// Waits a moment for all of the block of `header` to be.
    pub(super) fn wait_until_sent(&self, header: &Header) {
        let number = header.number;
        let all = ChunkSet::all(Chunking::of(header));
        let is_unsent = |sent: &mut (u64, ChunkSet)| *sent != (number, all);
        if !is_unsent(&mut self.sent.lock()) {
            return;
        }
        tracing::info!("waiting for a peer to fetch block {number}");
        let waited = self.changed.wait_while_for(&mut self.sent.lock(), is_unsent, PATIENCE);
        if waited.timed_out() {
            tracing::warn!(
                "no peer has fetched block {number} from this node; submit it to the one that takes over"
            );
        }
    }
}
