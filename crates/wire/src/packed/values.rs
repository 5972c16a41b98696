//! The values of a range's slots: a string, or by lark/3 a list of one string that has them compressed.
//!
//! The message's size says how long they are unpacked. The compressed form must be shorter than that, so it lets a
//! peer neither send more nor make us hold more than the plain form does.

use alloy_rlp::{EMPTY_LIST_CODE, Encodable};

use crate::Malformed;
use crate::compression::{compress_if_worthwhile, decompress};
use crate::reader::Reader;

#[derive(Clone, Debug)]
pub(super) enum Values<B> {
    Plain(B),
    Compressed(B),
}

impl Values<Vec<u8>> {
    /// Compresses them, if that is worthwhile.
    pub(super) fn compress(&mut self) {
        if let Self::Plain(plain) = self
            && let Some(compressed) = compress_if_worthwhile(plain)
        {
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
