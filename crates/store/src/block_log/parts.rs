//! Reading a part of a saved block.
//!
//! A record's checksum covers all of its block. So the block is read whole once, and a checksum of each stretch of it
//! is kept in memory. Those take a 512th of the blocks that peers have asked for in parts.

use std::ops::Range;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes};
use twox_hash::XxHash3_64;

use super::SavedBlock;
use crate::files::{File, Folder, Location};

const STRETCH_BYTES: usize = 4096;

/// What was found when a block was read whole.
pub(super) struct Checksums {
    block_hash: B256,
    /// Where the block starts in its file, and its size.
    offset: u64,
    bytes: usize,
    of_stretches: Vec<u64>,
}

impl Checksums {
    /// Those of the block that ends the record at `location`.
    pub(super) fn of(SavedBlock { signed, block }: &SavedBlock, location: Location) -> Self {
        Self {
            block_hash: signed.header.block_hash,
            offset: u64::from(location.start.offset) + location.bytes() - block.len() as u64,
            bytes: block.len(),
            of_stretches: block.chunks(STRETCH_BYTES).map(XxHash3_64::oneshot).collect(),
        }
    }
}

/// A saved block, of which any part can be read.
pub struct OpenBlock {
    pub(super) folder: Folder,
    pub(super) file: Arc<dyn File>,
    pub(super) checksums: Arc<Checksums>,
}

impl std::fmt::Debug for OpenBlock {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("OpenBlock").finish_non_exhaustive()
    }
}

impl OpenBlock {
    /// The hash that its header names.
    pub fn block_hash(&self) -> B256 {
        self.checksums.block_hash
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.checksums.bytes
    }

    /// The bytes in `range`, if it has any there and they are intact.
    pub fn read(&self, range: Range<usize>) -> Option<Bytes> {
        let Checksums { offset, bytes, ref of_stretches, .. } = *self.checksums;
        if range.is_empty() || range.end > bytes {
            return None;
        }
        let first = range.start / STRETCH_BYTES;
        let start = first * STRETCH_BYTES;
        let mut buffer = vec![0; range.end.next_multiple_of(STRETCH_BYTES).min(bytes) - start];
        self.folder.read(&self.file, &mut buffer, offset + start as u64).ok()?;
        let mut stretches = buffer.chunks(STRETCH_BYTES).zip(&of_stretches[first..]);
        let is_intact = stretches.all(|(stretch, sum)| XxHash3_64::oneshot(stretch) == *sum);
        is_intact.then(|| Bytes::from(buffer).slice(range.start - start..range.end - start))
    }
}
