//! Holes: the empty children of a branch of the index, as a page or a delta of formats 11 and 12 names them.
//!
//! The newest record under each branch names that branch's holes, before its heading. So a replay without a snapshot
//! can tell which older pages were deleted.

use larkspur_trie::{Malformed, Path};

use crate::codec::take_bytes;

/// What they start with. A heading starts with the length of an account's key, which is 0 or 32.
const MARKER: u8 = 1;

/// The holes that one record names. Each four bytes are a fork: the branches from its first byte's depth down to its
/// second's have only the child on the record's path, and the last of them has one more for each bit of the other two.
pub(crate) struct Holes<'a>(&'a [u8]);

impl<'a> Holes<'a> {
    /// Any that `input` starts with.
    #[inline]
    pub(crate) fn take(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        let [MARKER, rest @ ..] = *input else { return Ok(Self(&[])) };
        *input = rest;
        take_bytes(input).map(Self)
    }

    /// Their paths, given that of the record's `page`.
    pub(crate) fn paths(&self, page: &Path) -> Vec<Path> {
        let mut paths = Vec::new();
        for &[top, depth, low, high] in self.0.as_chunks().0 {
            for at in usize::from(top)..page.depth().min(usize::from(depth) + 1) {
                let others = if at == depth.into() { u16::from_le_bytes([low, high]) } else { 0 };
                let children = others | 1 << page.nibble(at);
                let branch = Path::new(page.first_key(), at);
                paths.extend(
                    (0..16).filter(|nibble| children & 1 << nibble == 0).map(|it| branch.child(it)),
                );
            }
        }
        paths
    }
}
