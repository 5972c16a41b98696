//! Which codes a download has stored, for the millions of contracts that name one.
//!
//! Looking each up in the index would be a third of the writer's work. This has only some of them, so
//! the index is still asked about any other. Popular codes are met first, and so are here.

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;

/// As many as a table of 8 MiB holds.
const MAX_CODES: usize = 224 << 10;

/// Some of the codes that the index has.
#[derive(Debug, Default)]
pub(super) struct KnownCodes(B256Set);

impl KnownCodes {
    #[inline]
    pub(super) fn contains(&self, hash: &B256) -> bool {
        self.0.contains(hash)
    }

    pub(super) fn add<'a>(&mut self, hashes: impl Iterator<Item = &'a B256>) {
        self.0.extend(hashes.take(MAX_CODES - self.0.len()));
    }

    pub(super) fn clear(&mut self) {
        *self = Self::default();
    }
}
