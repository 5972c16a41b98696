//! The packed encoding of a run of leaves, used in pages and in lark/1's diffs.
//!
//! Each leaf is one tag byte, the part of its key that it does not share with the leaf before it,
//! and its value. The tag's top three bits count the shared bytes. A slot's tag has its length
//! less one in the other five; an account's has zero there, since its RLP gives its length.

use std::ops::Range;

use alloy_primitives::B256;

use crate::node::{LIST, LONG_LIST};
use crate::path::head;
use crate::{Kind, Leaves, Path, SplitKey, Value};

/// The most that a tag and a key take.
const KEY_ROOM: usize = 33;

/// Bytes that are not what their format allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding")]
pub struct Malformed;

impl From<alloy_rlp::Error> for Malformed {
    fn from(_: alloy_rlp::Error) -> Self {
        Self
    }
}

/// Writes one run of leaves.
#[derive(Debug)]
pub struct Packer {
    kind: Kind,
    previous: u64,
}

impl Packer {
    /// Starts a run. Its first key is packed as if it followed the key zero.
    pub fn new(kind: Kind) -> Self {
        Self { kind, previous: 0 }
    }

    /// Starts a run with the key `first`, which shares just the whole bytes of `path`. So the run can be
    /// unpacked after any key under that path.
    #[inline]
    pub fn under(kind: Kind, path: &Path, first: &B256) -> Self {
        let own_bits = u64::MAX.unbounded_shr(8 * (path.depth() / 2) as u32);
        Self { kind, previous: head(first) ^ own_bits }
    }

    /// Appends a leaf to `out`. A slot must have 1 to 32 bytes, and an account must be one RLP
    /// list.
    #[inline(always)]
    pub fn pack(&mut self, key: &B256, value: Value<'_>, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&[0; KEY_ROOM]);
        let room = out[start..].first_chunk_mut().expect("it has been added");
        let len = self.pack_key(key, value.as_slice().len(), room);
        out.truncate(start + len);
        value.append_to(out);
    }

    /// Appends the `leaves` at these indexes. Making room for all at once is faster than one by one.
    #[inline]
    pub fn pack_all(&mut self, leaves: &Leaves, at: Range<usize>, out: &mut Vec<u8>) {
        let mut end = out.len();
        out.resize(end + leaves.bytes_at(at.clone()) + at.len() + 32, 0);
        let room = &mut out[..];
        for (key, value) in leaves.keys()[at.clone()].iter().zip(leaves.values_within(at)) {
            let rest = &mut room[end..];
            let len = value.as_slice().len();
            let key_len = self.pack_key(key, len, rest.first_chunk_mut().expect("room was made"));
            value.copy_to(&mut rest[key_len..]);
            end += key_len + len;
        }
        out.truncate(end);
    }

    /// Writes the tag and the key of a leaf whose value has `value_len` bytes, and returns their length.
    #[inline(always)]
    fn pack_key(&mut self, key: &B256, value_len: usize, out: &mut [u8; KEY_ROOM]) -> usize {
        let head = head(key);
        // With its last bit set, no more than seven bytes of the head count as shared.
        let shared = ((head ^ self.previous) | 1).leading_zeros() as usize / 8;
        self.previous = head;
        let length = match self.kind {
            Kind::Slot => value_len.wrapping_sub(1) & 0x1f,
            Kind::Account => 0,
        };
        // Copies of fixed length are inlined, where one that varies would be a call.
        out[0] = (shared << 5 | length) as u8;
        out[1..9].copy_from_slice(&(head << (8 * shared)).to_be_bytes());
        out[9 - shared..][..24].copy_from_slice(&key.0[8..]);
        KEY_ROOM - shared
    }
}

/// Reads one run of leaves. It checks the framing only, not the order of keys or what values mean.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unpacker {
    previous: u64,
}

impl Unpacker {
    /// Starts a run that follows a key with this [`head`].
    #[inline]
    pub fn after(head: u64) -> Self {
        Self { previous: head }
    }

    /// Takes the next leaf off the front of `input`.
    #[inline(always)]
    pub fn unpack<'a>(
        &mut self,
        kind: Kind,
        input: &mut &'a [u8],
    ) -> Result<(B256, Value<'a>), Malformed> {
        let (key, value) = self.unpack_split(kind, input)?;
        Ok((key.join(), value))
    }

    /// The same, without copying the key.
    #[inline(always)]
    pub fn unpack_split<'a>(
        &mut self,
        kind: Kind,
        input: &mut &'a [u8],
    ) -> Result<(SplitKey<'a>, Value<'a>), Malformed> {
        let (&tag, rest) = input.split_first().ok_or(Malformed)?;
        let shared = usize::from(tag >> 5);
        let (suffix, rest) = rest.split_at_checked(32 - shared).ok_or(Malformed)?;
        // Two copies of fixed length are inlined, where one that varies would be a call.
        let (Some(start), Some(tail)) = (suffix.first_chunk(), suffix.last_chunk::<24>()) else {
            return Err(Malformed);
        };
        self.previous &= !(u64::MAX >> (8 * shared));
        self.previous |= u64::from_be_bytes(*start) >> (8 * shared);
        let key = SplitKey { head: self.previous, tail };
        let length = match (kind, tag & 0x1f, rest) {
            (Kind::Slot, length, _) => usize::from(length) + 1,
            (Kind::Account, 0, [short @ LIST..LONG_LIST, ..]) => usize::from(short - LIST) + 1,
            (Kind::Account, 0, [LONG_LIST, long, ..]) => usize::from(*long) + 2,
            _ => return Err(Malformed),
        };
        *input = rest;
        Ok((key, Value::take(input, length)?))
    }
}
