//! Leaves that wait to be hashed. They have no children to wait for, and nearly always fit one block.

use std::ops::Range;

use alloy_primitives::B256;

use super::{LANES, Place, RATE, keccak_padded};

/// Leaves that are hashed in one turn. Their buffers fit the first cache.
pub(crate) const TURN_LEAVES: usize = 2 * LANES;

/// A leaf is encoded anywhere in the first 152 bytes. The rest is for its padding.
pub(crate) type LeafBuffer = [u8; 256];

/// An encoded leaf.
#[derive(Clone, Debug)]
#[repr(C)]
pub(crate) struct Leaf {
    /// Where its hash goes, if it [is one block](Self::is_one_block).
    pub place: Option<Place>,
    start: u8,
    len: u8,
    bytes: LeafBuffer,
}

impl Leaf {
    /// Becomes the leaf that `encode` puts in the buffer.
    #[inline(always)]
    pub(crate) fn fill(&mut self, encode: impl FnOnce(&mut LeafBuffer) -> Range<usize>) {
        let Range { start, end } = encode(&mut self.bytes);
        self.place = None;
        self.start = start as u8;
        self.len = (end - start) as u8;
        if end < start + RATE {
            self.bytes[end..end + RATE - 32].fill(0);
            self.bytes[start + RATE - 1] = 0x80;
            self.bytes[end] = if end == start + RATE - 1 { 0x81 } else { 0x01 };
        }
    }

    /// Whether it is neither too short to be hashed, nor too long for one block.
    #[inline(always)]
    pub(crate) fn is_one_block(&self) -> bool {
        (32..RATE).contains(&self.len.into())
    }

    pub(crate) fn encoded(&self) -> &[u8] {
        &self.bytes[self.start.into()..][..self.len.into()]
    }
}

/// The leaves of one turn. They are numbered from zero as they are added.
#[derive(Debug, Default)]
pub(crate) struct LeafBatch {
    leaves: Vec<Leaf>,
    len: usize,
}

impl LeafBatch {
    pub(super) fn with_capacity(leaves: usize) -> Self {
        Self { leaves: Vec::with_capacity(leaves.min(TURN_LEAVES)), len: 0 }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Adds as many as the turn has room for, up to `most`. The caller must fill each.
    #[inline(always)]
    pub(crate) fn add(&mut self, most: usize) -> &mut [Leaf] {
        let first = self.len;
        self.len = TURN_LEAVES.min(first + most);
        if self.leaves.len() < self.len {
            self.grow();
        }
        &mut self.leaves[first..self.len]
    }

    #[cold]
    fn grow(&mut self) {
        self.leaves.resize(self.len, Leaf { place: None, start: 0, len: 0, bytes: [0; _] });
    }

    #[inline(always)]
    pub(crate) fn get(&mut self, number: usize) -> &mut Leaf {
        &mut self.leaves[number]
    }

    /// Hashes its leaves, and has each hash put in its place. The next is number zero again.
    #[inline(always)]
    pub(super) fn flush(&mut self, mut put: impl FnMut(Place, &B256)) {
        let mut hashes = [B256::ZERO; LANES];
        let mut padded = [&[0; RATE][..]; LANES];
        for leaves in self.leaves[..std::mem::take(&mut self.len)].chunks(LANES) {
            for (message, leaf) in padded.iter_mut().zip(leaves) {
                *message = &leaf.bytes[leaf.start.into()..];
            }
            keccak_padded(&padded, leaves.len(), 1, &mut hashes);
            for (leaf, hash) in leaves.iter().zip(&hashes) {
                if let Some(place) = leaf.place {
                    put(place, hash);
                }
            }
        }
    }
}
