//! The keys of one run of leaves, each written as its distance from the one before.
//!
//! Keys are hashes, so all that can be saved is what their order gives away: about log2(n) bits of
//! each in a tree of n leaves. A Rice code of the gaps between their first bytes comes within a
//! tenth of a bit of that. Keys that are clustered, or not in order, cost less than a bit more than
//! they would in full.

use alloy_primitives::B256;

use super::bits::mask;
use super::streams::Input;
use crate::Malformed;

/// The leading bytes of a key that are sent as a gap. Nothing is lost below 2^40 leaves a tree.
pub(super) const HEAD_BYTES: usize = 5;
pub(super) const HEAD_BITS: u32 = 8 * HEAD_BYTES as u32;
pub(super) const TAIL_BYTES: usize = 32 - HEAD_BYTES;

/// The state that the reader of a run keeps.
pub(super) struct KeyCoder {
    /// How many low bits of a gap are sent as they are. The rest of it is sent in unary.
    width: u32,
    /// The head of the last key, unless the run has just begun.
    previous: Option<u64>,
    /// What the unary parts may still add up to. An honest width keeps them under two a key, and the
    /// reader insists on it, so that nobody can pad a reply with them.
    unary_left: u64,
}

impl KeyCoder {
    fn new(width: u32, count: usize) -> Self {
        Self { width, previous: None, unary_left: 2 * count as u64 }
    }

    /// Begins to read a run of `count` keys.
    #[inline(always)]
    pub(super) fn begin_reading(count: u32, input: &mut Input) -> Result<Self, Malformed> {
        if count < 2 {
            return Ok(Self::new(0, 0));
        }
        Ok(Self::new(HEAD_BITS - 1 - input.bits.number(HEAD_BITS - 1)?, count as usize))
    }

    /// Reads a key and the `more_width` bits that its leaf has next. The key is added to `keys`, and the bits are returned.
    #[inline(always)]
    pub(super) fn read(
        &mut self,
        more_width: u32,
        input: &mut Input,
        keys: &mut Vec<B256>,
    ) -> Result<u64, Malformed> {
        let Some(previous) = self.previous else {
            let key = B256::new(*input.array()?);
            self.pass(&key);
            keys.push(key);
            return Ok(input.bits.take(more_width));
        };
        let (high, field) = input.bits.unary_and(self.width + more_width)?;
        self.unary_left = self.unary_left.checked_sub(high).ok_or(Malformed)?;
        let head = previous.wrapping_add(high << self.width | field & mask(self.width));
        self.previous = Some(head);
        let tail = input.array::<TAIL_BYTES>()?;
        // The key is stored in whole words. Copying one that was stored in odd pieces would stall
        // the processor.
        let [a, b, c, rest @ ..] = *tail;
        let first = head << (64 - HEAD_BITS) | u64::from(u32::from_be_bytes([0, a, b, c]));
        let mut key = B256::ZERO;
        key[..8].copy_from_slice(&first.to_be_bytes());
        key[8..].copy_from_slice(&rest);
        keys.push(key);
        Ok(field >> self.width)
    }

    /// Moves on to a key of the run that is sent in some other way.
    #[inline]
    pub(super) fn pass(&mut self, key: &B256) {
        self.previous = Some(head(key));
    }
}

#[inline]
fn head(key: &B256) -> u64 {
    u64::from_be_bytes(key.as_chunks::<8>().0[0]) >> (64 - HEAD_BITS)
}
