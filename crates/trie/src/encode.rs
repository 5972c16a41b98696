//! Encoding nodes for the hasher. Each function returns where in the buffer it has put its node.
//!
//! This runs for every leaf of a join, and lengths there are random. So bytes are copied in pieces of
//! fixed length, which may overshoot, and what is in front of a node's contents is written last.

use std::hint::select_unpredictable;
use std::ops::Range;

use alloy_primitives::B256;

use crate::account::Fields;
use crate::keccak::{Buffer, LeafBuffer};
use crate::leaves::copy_exactly;
use crate::node::{HASH, LIST, LONG_LIST, LONG_STRING, STRING};
use crate::path::hex_prefix;
use crate::{NodeRef, Path, Value};

/// Where a branch's children start, and a leaf's whole key: after room for the headers.
const CONTENTS_AT: usize = 8;
const VALUE_AT: usize = CONTENTS_AT + 32;

/// The leaf of a slot, `depth` nibbles down.
#[inline(always)]
pub(crate) fn slot(
    key: &B256,
    value: Value<'_>,
    depth: usize,
    out: &mut LeafBuffer,
) -> Range<usize> {
    // The value is a string inside a string, unless it is one byte that stands for itself.
    let len = value.as_slice().len();
    assert!(len <= 32 && depth <= 64);
    out[VALUE_AT..][..2].copy_from_slice(&[STRING + len as u8 + 1, STRING + len as u8]);
    let at = VALUE_AT + 2 * usize::from((len > 1) | (value.as_slice()[0] >= STRING));
    value.copy_to(&mut out[at..]);
    leaf(key, depth, at + len, out)
}

/// The leaf of an account, `depth` nibbles down.
#[inline(always)]
pub(crate) fn account(
    key: &B256,
    value: Value<'_>,
    depth: usize,
    out: &mut LeafBuffer,
) -> Range<usize> {
    // The value is a long list of the numbers and two hashes, inside a long string.
    let Fields { numbers, storage_root, code_hash } = Fields::of(value.as_slice());
    let len = numbers.len() as u8 + 2 * 33;
    out[VALUE_AT..][..4].copy_from_slice(&[LONG_STRING, len + 2, LONG_LIST, len]);
    let slim = value.with_rest();
    match slim[1 + usize::from(slim[0] >= LONG_LIST)..].first_chunk::<48>() {
        Some(padded) => out[VALUE_AT + 4..][..48].copy_from_slice(padded),
        None => copy_exactly(numbers, &mut out[VALUE_AT + 4..]),
    }
    let mut end = VALUE_AT + 4 + numbers.len();
    for hash in [storage_root, code_hash] {
        out[end] = HASH;
        out[end + 1..][..32].copy_from_slice(hash);
        end += 33;
    }
    leaf(key, depth, end, out)
}

/// Finishes a leaf whose value lies between [`VALUE_AT`] and `end`.
#[inline(always)]
fn leaf(key: &B256, depth: usize, end: usize, out: &mut LeafBuffer) -> Range<usize> {
    out[CONTENTS_AT..VALUE_AT].copy_from_slice(&key.0);
    // The hex-prefix encoding: a byte with the flags and any odd nibble, and then whole bytes.
    let flags = CONTENTS_AT + depth.div_ceil(2) - 1;
    let odd = (depth % 2) as u8;
    let first_byte = 0x20 | (0x10 | key[depth / 2 % 32] & 0x0f) & odd.wrapping_neg();
    if flags == VALUE_AT - 1 {
        out[flags] = first_byte;
        return list(flags..end, out);
    }
    // The list's header, that of the path, and its first byte are stored as one word.
    let len = (end - (flags - 1)) as u8;
    let is_long = len >= 56;
    let header = select_unpredictable(is_long, len, LIST | len);
    let path_header = STRING + (VALUE_AT - flags) as u8;
    let word = u32::from_le_bytes([LONG_LIST, header, path_header, first_byte]);
    out[flags - 3..flags + 1].copy_from_slice(&word.to_le_bytes());
    flags - 2 - usize::from(is_long)..end
}

/// The extension that leads from `depth` to `child`, which is at `path`.
pub(crate) fn extension(
    depth: usize,
    path: &Path,
    child: &NodeRef,
    out: &mut Buffer,
) -> Range<usize> {
    let mut end = CONTENTS_AT;
    for byte in hex_prefix(path.first_key(), depth, path.depth()) {
        out[end] = byte;
        end += 1;
    }
    let path_len = end - CONTENTS_AT;
    out[CONTENTS_AT - 1] = STRING + path_len as u8;
    let (bytes, len) = child.padded();
    out[end] = HASH;
    end += usize::from(len == 32);
    out[end..][..32].copy_from_slice(bytes);
    list(CONTENTS_AT - usize::from(path_len > 1)..end + len, out)
}

/// A branch that is given its children in ascending order. Each is followed at once by empty slots,
/// so that the branch is complete whichever is the last.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Branch {
    /// Where the slot of nibble zero would be, if all slots so far were empty and took one byte.
    base: u16,
}

impl Branch {
    #[inline(always)]
    pub(crate) fn new(out: &mut Buffer) -> Self {
        out[CONTENTS_AT..][..16].fill(STRING);
        Self { base: CONTENTS_AT as u16 }
    }

    /// Leaves room for the hash of a child, and returns where.
    #[inline(always)]
    pub(crate) fn reserve(&mut self, nibble: u8, out: &mut Buffer) -> u16 {
        let at = usize::from(self.base) + usize::from(nibble);
        let slots = &mut out[at..at + 33 + 16];
        slots[0] = HASH;
        slots[33..].fill(STRING);
        self.base += 32;
        at as u16 + 1
    }

    /// Adds a child whose reference is known.
    #[inline(always)]
    pub(crate) fn add(&mut self, nibble: u8, child: &NodeRef, out: &mut Buffer) {
        let (bytes, len) = child.padded();
        if len == 32 {
            let at = self.reserve(nibble, out);
            out[at.into()..][..32].copy_from_slice(bytes);
            return;
        }
        let at = usize::from(self.base) + usize::from(nibble);
        out[at..][..32].copy_from_slice(bytes);
        out[at + len..][..16].fill(STRING);
        self.base += len as u16;
        self.base -= 1;
    }

    /// Ends it with the value that no branch here has. It must have a child.
    #[inline(always)]
    pub(crate) fn finish(self, out: &mut Buffer) -> Range<usize> {
        list(CONTENTS_AT..usize::from(self.base) + 17, out)
    }
}

/// Puts a list's header in front of `items`.
#[inline(always)]
fn list<const N: usize>(items: Range<usize>, out: &mut [u8; N]) -> Range<usize> {
    let len = items.end - items.start;
    let length_bytes = usize::from(len >= 56) + usize::from(N > 256 && len >= 256);
    let start = items.start - length_bytes - 1;
    out[items.start - 2..items.start].copy_from_slice(&(len as u16).to_be_bytes());
    let long = LONG_LIST - 1 + length_bytes as u8;
    out[start] = select_unpredictable(len >= 56, long, LIST.wrapping_add(len as u8));
    start..items.end
}
