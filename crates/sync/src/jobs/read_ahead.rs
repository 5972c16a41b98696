//! Reading the pages that a block will change, while the writer goes on with a download.
//!
//! In a store that is larger than the page cache, each change takes a random read. If the writer waited for those,
//! the disk would do nothing else for a second of every block. So a job reads them first, and the write then finds
//! them cached (journal/a-join-on-cloud-volumes.md).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;
use larkspur_store::{PartsRead, Reader, decode_blocks};

use super::LateKeys;
use crate::chain::Blocks;

/// So many blocks may have been read and not applied. The page cache would not keep the pages of many more.
const MAX_AHEAD: usize = 3;

/// Blocks whose pages are to be read: all pages of one block, or those of late ranges.
#[derive(Debug)]
pub struct ReadAhead {
    blocks: Vec<(TrustedHeader, Bytes)>,
    late: Option<LateKeys>,
}

/// What a [`ReadAhead`] has done.
#[derive(Debug)]
pub struct BlockRead {
    /// That of its block, unless it was for late ranges.
    number: Option<u64>,
    parts: PartsRead,
}

impl ReadAhead {
    /// Returns once the pages are cached. It mostly waits for the disk.
    pub fn run(self, reader: &Reader) -> BlockRead {
        let bodies = decode_blocks(&self.blocks);
        match self.late {
            Some(keys) => {
                BlockRead { number: None, parts: reader.read_blocks_ahead(&keys.changes(&bodies)) }
            }
            None => BlockRead {
                number: Some(self.blocks[0].0.number),
                parts: reader.read_blocks_ahead(&bodies),
            },
        }
    }
}

/// How far the reading for late ranges is.
#[derive(Debug, Default)]
enum Late {
    #[default]
    Unasked,
    Due(ReadAhead),
    UnderWay,
    Read,
}

/// Which blocks have been read ahead, one after another, and how long that takes.
#[derive(Debug, Default)]
pub(crate) struct Reading {
    /// The numbers of those, but for some that have been applied. They can arrive in any order.
    read: BTreeSet<u64>,
    /// The number of the block that is being read, and since when.
    current: Option<(u64, Duration)>,
    /// The seconds that the disk will take for a block, once the download has all of its pages.
    block_seconds: Option<f64>,
    late: Late,
}

impl Reading {
    /// The next job, if one is due. The first of these `numbers` is that of the next block to be applied.
    pub(crate) fn take(
        &mut self,
        numbers: RangeInclusive<u64>,
        blocks: &Blocks,
        now: Duration,
    ) -> Option<ReadAhead> {
        match std::mem::replace(&mut self.late, Late::UnderWay) {
            Late::Due(job) => return Some(job),
            late => self.late = late,
        }
        let first = *numbers.start();
        let from = |number| blocks.first_within(number..=u64::MAX);
        let here = std::iter::successors(from(first), |it| from(it.checked_add(1)?));
        let unread = here.take(MAX_AHEAD).find(|number| !self.read.contains(number));
        let number = unread.filter(|it| self.current.is_none() && numbers.contains(it))?;
        self.read.retain(|number| number.saturating_add(MAX_AHEAD as u64) >= first);
        let block = blocks.run(number, 1, 0).pop()?;
        self.current = Some((number, now));
        Some(ReadAhead { blocks: vec![block], late: None })
    }

    /// Has the pages read that `blocks` change among late `keys`, and returns true, once, when they have been.
    pub(crate) fn has_read_late(
        &mut self,
        blocks: &[(TrustedHeader, Bytes)],
        keys: &LateKeys,
    ) -> bool {
        match self.late {
            Late::Unasked => {
                self.late =
                    Late::Due(ReadAhead { blocks: blocks.to_vec(), late: Some(keys.clone()) })
            }
            Late::Due(_) | Late::UnderWay => {}
            Late::Read => self.late = Late::Unasked,
        }
        matches!(self.late, Late::Unasked)
    }

    pub(crate) fn on_read(&mut self, BlockRead { number, parts }: BlockRead, now: Duration) {
        let Some(number) = number else { return self.late = Late::Read };
        let Some((_, began_at)) = self.current.take_if(|(it, _)| *it == number) else { return };
        self.read.insert(number);
        match parts {
            PartsRead::Cached => {}
            // The writer applies such blocks the faster, the more it gets at once.
            PartsRead::TooMany => self.block_seconds = Some(0.0),
            PartsRead::Share(share) => {
                self.block_seconds = Some((now - began_at).as_secs_f64() / share);
            }
        }
    }

    /// How many blocks from number `first` on have been read.
    pub(crate) fn count_from(&self, first: u64) -> u64 {
        (first..=u64::MAX).take_while(|number| self.read.contains(number)).count() as u64
    }

    /// How many blocks can be read in `time`. It is at least one, and one until any has been timed.
    pub(crate) fn blocks_in(&self, time: Duration) -> u64 {
        let blocks = |each: f64| (time.as_secs_f64() / each) as u64;
        self.block_seconds.map_or(1, blocks).max(1)
    }
}
