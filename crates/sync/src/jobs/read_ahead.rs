//! Reading the pages that a block will change, while the writer goes on with a download.
//!
//! In a store that is larger than the page cache, each change takes a random read. If the writer waited for those,
//! the disk would do nothing else for a second of every block. So a job reads them first, and the write then finds
//! them cached (journal/a-join-on-cloud-volumes.md).

use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;
use larkspur_store::{READ_AHEAD_BLOCKS, Reader, decode_block};

use crate::chain::Blocks;

/// A block whose pages are to be read.
#[derive(Debug)]
pub struct ReadAhead {
    header: TrustedHeader,
    block: Bytes,
}

impl ReadAhead {
    /// Returns the number of the block once its pages are cached. It mostly waits for the disk.
    pub fn run(self, reader: &Reader) -> u64 {
        if let Some(body) = decode_block(self.header.signed(), &self.block) {
            reader.read_block_ahead(&body);
        }
        self.header.number
    }
}

/// Which blocks have been read ahead, one after another, and how long that takes.
#[derive(Debug, Default)]
pub(crate) struct Reading {
    /// The number of the block after the last that has been read.
    next: u64,
    /// The number of the block that is being read, and since when.
    current: Option<(u64, Duration)>,
    last_time: Option<Duration>,
}

impl Reading {
    /// The next job, if one is due. The block with the number `first` is the next to be applied.
    pub(crate) fn take(&mut self, first: u64, blocks: &Blocks, now: Duration) -> Option<ReadAhead> {
        let first_here =
            blocks.first_within(first..=u64::MAX).filter(|_| self.current.is_none())?;
        let number = first_here.max(self.next);
        if number - first_here >= READ_AHEAD_BLOCKS as u64 {
            return None;
        }
        let (header, block) = blocks.run(number, 1, 0).pop()?;
        self.current = Some((number, now));
        Some(ReadAhead { header, block })
    }

    pub(crate) fn on_read(&mut self, number: u64, now: Duration) {
        if let Some((_, began_at)) = self.current.take_if(|(current, _)| *current == number) {
            self.next = number.saturating_add(1);
            self.last_time = Some(now - began_at);
        }
    }

    /// How many blocks from number `first` on have been read.
    pub(crate) fn count_from(&self, first: u64) -> u64 {
        self.next.saturating_sub(first)
    }

    /// How many blocks can be read in `time`. It is at least one, and one until any has been timed.
    pub(crate) fn blocks_in(&self, time: Duration) -> u64 {
        self.last_time.map_or(1, |each| time.div_duration_f64(each).min(1e6) as u64).max(1)
    }
}
