//! The values of a range's slots: a string, or by lark/3 a list of one string that has them compressed.
//!
//! The message's size says how long they are unpacked. The compressed form must be shorter than that, so it lets a
//! peer neither send more nor make us hold more than the plain form does.

use alloy_rlp::{EMPTY_LIST_CODE, Encodable};

use crate::Malformed;
use crate::compression::{compress, decompress};
use crate::reader::Reader;

/// Level 1 misses repeats that are far apart, and level 3 takes a third longer for 0.1% of a reply.
const LEVEL: i32 = 2;

/// Fewer bytes have too few repeats to pay for a frame's header and for a compressor's tables.
const MIN_BYTES: usize = 256;

/// Decompressing is worth its time if it saves one byte in this many.
const WORTHWHILE_DIVISOR: usize = 32;

#[derive(Clone, Debug)]
pub(super) enum Values<B> {
    Plain(B),
    Compressed(B),
}

impl Values<Vec<u8>> {
    /// Compresses them, if that is worthwhile.
    pub(super) fn compress(&mut self) {
        let Self::Plain(plain) = self else { return };
        if plain.len() < MIN_BYTES {
            return;
        }
        let compressed = compress(plain, LEVEL);
        if compressed.len() < plain.len() - plain.len() / WORTHWHILE_DIVISOR {
            *self = Self::Compressed(compressed);
        }
    }

    pub(super) fn length(&self) -> usize {
        match self {
            Self::Plain(bytes) => bytes.as_slice().length(),
            Self::Compressed(bytes) => alloy_rlp::list_length::<_, [u8]>(&[bytes.as_slice()]),
        }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Plain(bytes) => bytes.as_slice().encode(out),
            Self::Compressed(bytes) => alloy_rlp::encode_list::<_, [u8]>(&[bytes.as_slice()], out),
        }
    }
}

impl<'a> Values<&'a [u8]> {
    pub(super) fn read(fields: &mut Reader<'a>) -> Result<Self, Malformed> {
        if !matches!(fields.rest(), [EMPTY_LIST_CODE..=u8::MAX, ..]) {
            return Ok(Self::Plain(fields.string()?));
        }
        let mut list = fields.list()?;
        let compressed = list.string()?;
        list.finish(Self::Compressed(compressed))
    }

    /// Whether they may come to `size` bytes.
    pub(super) fn may_have(&self, size: usize) -> bool {
        match self {
            Self::Plain(bytes) => bytes.len() == size,
            Self::Compressed(bytes) => bytes.len() < size,
        }
    }

    /// The values, which [may have](Self::may_have) `size` bytes.
    pub(super) fn unpack(self, size: usize) -> Result<Vec<u8>, Malformed> {
        match self {
            Self::Plain(bytes) => Ok(bytes.to_vec()),
            Self::Compressed(bytes) => decompress(bytes, size),
        }
    }
}
