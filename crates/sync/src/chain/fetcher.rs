//! Which blocks are to be fetched, and which of them have been asked for.

use std::collections::BTreeSet;
use std::ops::Range;

use super::blocks::Blocks;
use super::headers::Headers;
use crate::ewma::Ewma;
use crate::task::{Assignment, Capacity, Pivot, Task};

/// A guess for the first request: 2,000 changes.
const BLOCK_BYTES: f64 = 200_000.0;

/// The most blocks in one request, however small they are: half a window.
const MAX_BLOCKS: usize = 64;

/// The source of `GetBlocks` tasks.
#[derive(Debug)]
pub(crate) struct BlockFetcher {
    blocks: Blocks,
    wanted: Range<u64>,
    /// The numbers that some peer is counted on to send.
    asked: BTreeSet<u64>,
    block_bytes: Ewma,
}

impl BlockFetcher {
    /// A fetcher of whatever is wanted and not yet in `blocks`.
    pub(crate) fn new(blocks: Blocks) -> Self {
        Self { blocks, wanted: 0..0, asked: BTreeSet::new(), block_bytes: Ewma::default() }
    }

    /// Wants the blocks after `number`, or only the next one if memory is short.
    pub(crate) fn want_after(&mut self, number: Option<u64>, headers: &Headers) {
        let (oldest, newest) = (headers.oldest_number(), headers.newest());
        let next = number.map_or(u64::MAX, |number| number.saturating_add(1));
        // A root source's headers have no blocks, and one from a peer could not be checked.
        let last = newest.filter(|newest| newest.is_signed() && next >= oldest);
        let end = last.map_or(0, |last| last.number.saturating_add(1));
        let room = self.blocks.trim(oldest, next);
        self.wanted = next..if room { end } else { end.min(next.saturating_add(1)) };
    }

    /// Learns the size of a block that has arrived.
    pub(crate) fn measure(&mut self, bytes: usize) {
        self.block_bytes.add(bytes as f64, 1.0);
    }

    pub(crate) fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        let offered = peer.blocks.as_ref()?;
        let is_free = |number: &u64| {
            offered.contains(number)
                && !self.asked.contains(number)
                && !self.blocks.contains(*number)
        };
        let first = self.wanted.clone().find(is_free)?;
        let (most, each) = self.block_bytes.fit(peer.bytes, BLOCK_BYTES, MAX_BLOCKS);
        let count = (first..self.wanted.end).take(most).take_while(is_free).count();
        let numbers = first..first + count as u64;
        self.asked.extend(numbers.clone());
        let size = peer.bytes.max(each);
        Some(Assignment::new(Task::Blocks(numbers), Pivot::default(), count * each, size))
    }

    /// Frees what is still open of a task.
    pub(crate) fn release(&mut self, numbers: &Range<u64>) {
        self.asked.retain(|number| !numbers.contains(number));
    }
}
