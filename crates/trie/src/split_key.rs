//! A key as it comes out of a packed run.

use alloy_primitives::B256;

use crate::path::head;

/// A key in two parts, which fit two registers. Joining them, and then copying the whole, stalls the
/// processor for longer than the rest of serving a leaf takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SplitKey<'a> {
    /// Its [`head`].
    pub head: u64,
    /// The rest.
    pub tail: &'a [u8; 24],
}

impl SplitKey<'_> {
    /// The whole key.
    #[inline(always)]
    pub fn join(self) -> B256 {
        let mut key = B256::ZERO;
        key[..8].copy_from_slice(&self.head.to_be_bytes());
        key[8..].copy_from_slice(self.tail);
        key
    }

    /// Whether it is less than `other`.
    #[inline(always)]
    pub fn precedes(self, other: SplitKey<'_>) -> bool {
        self.head < other.head || (self.head == other.head && self.tail < other.tail)
    }
}

impl<'a> From<&'a B256> for SplitKey<'a> {
    #[inline(always)]
    fn from(key: &'a B256) -> Self {
        let [_, _, _, _, _, _, _, _, tail @ ..] = &key.0;
        Self { head: head(key), tail }
    }
}
