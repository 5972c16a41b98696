//! The two strings that a reply's leaves are read from by turns: one of whole bytes for what is
//! random, and one of bits for the lengths, flags and gaps that say what those bytes are.

use super::bits::BitReader;
use crate::Malformed;

#[derive(Clone, Copy)]
pub(super) struct Input<'a> {
    pub bytes: &'a [u8],
    pub bits: BitReader<'a>,
}

impl<'a> Input<'a> {
    #[inline]
    pub(super) fn array<const N: usize>(&mut self) -> Result<&'a [u8; N], Malformed> {
        let (array, rest) = self.bytes.split_first_chunk().ok_or(Malformed)?;
        self.bytes = rest;
        Ok(array)
    }

    /// Checks that nothing is left of either string.
    pub(super) fn finish(self) -> Result<(), Malformed> {
        if self.bytes.is_empty() { self.bits.finish() } else { Err(Malformed) }
    }
}
