//! Hashing leaves, which have no children to wait for, and nearly always fit one block.

use std::ops::Range;

use alloy_primitives::B256;

use super::{LANES, RATE, keccak_padded};

/// A leaf is encoded anywhere in the first 152 bytes. The rest is for its padding.
pub(crate) type LeafBuffer = [u8; 256];

/// As many leaves as there are lanes.
#[derive(Clone, Debug)]
struct Group {
    buffers: [LeafBuffer; LANES],
    starts: [u8; LANES],
    hashes: [B256; LANES],
}

/// Leaves that are hashed together. They are numbered from zero as they are added.
#[derive(Debug, Default)]
pub(crate) struct LeafBatch {
    groups: Vec<Group>,
    len: usize,
}

impl LeafBatch {
    /// Adds the leaf that `encode` puts in the buffer, and returns its encoding. It has no number if it is too
    /// short to be hashed, or too long for one block.
    #[inline(always)]
    pub(crate) fn push(
        &mut self,
        encode: impl FnOnce(&mut LeafBuffer) -> Range<usize>,
    ) -> (Option<usize>, &[u8]) {
        let number = self.len;
        if number / LANES >= self.groups.len() {
            self.add_group();
        }
        let group = &mut self.groups[number / LANES];
        let bytes = &mut group.buffers[number % LANES];
        let Range { start, end } = encode(bytes);
        if !(32..RATE).contains(&(end - start)) {
            return (None, &bytes[start..end]);
        }
        bytes[end..end + RATE - 32].fill(0);
        bytes[start + RATE - 1] = 0x80;
        bytes[end] = if end - start == RATE - 1 { 0x81 } else { 0x01 };
        group.starts[number % LANES] = start as u8;
        self.len += 1;
        (Some(number), &bytes[start..end])
    }

    #[cold]
    fn add_group(&mut self) {
        self.groups.push(Group { buffers: [[0; _]; _], starts: [0; _], hashes: [B256::ZERO; _] });
    }

    /// Hashes its leaves. The next is number zero again.
    pub(crate) fn flush(&mut self) {
        for Group { buffers, starts, hashes } in &mut self.groups[..self.len.div_ceil(LANES)] {
            let mut padded = [&[][..]; LANES];
            for lane in 0..LANES {
                padded[lane] = &buffers[lane][starts[lane].into()..];
            }
            keccak_padded(&padded, 1, hashes);
        }
        self.len = 0;
    }

    /// The hash of a leaf that has just been flushed.
    #[inline(always)]
    pub(crate) fn hash(&self, number: usize) -> &B256 {
        &self.groups[number / LANES].hashes[number % LANES]
    }
}
