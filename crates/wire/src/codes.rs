//! Code as lark/1 has it: all of a reply's in one Zstandard frame.
//!
//! Contracts have much in common, so they shrink more together than apart.
//! A reply states its unpacked size, and is given no more room.

use alloy_primitives::Bytes;
use alloy_rlp::Encodable;

use crate::compression::{compress, decompress};
use crate::reader::Reader;
use crate::{MAX_ITEMS, Malformed};

/// At this level compressing a byte costs a server about what it does to serve a byte of a range.
const LEVEL: i32 = 1;

/// Appends the size of the codes' RLP, and that RLP compressed. No codes are an empty string.
pub(crate) fn put(codes: &[Bytes], out: &mut Vec<u8>) {
    let mut plain = Vec::with_capacity(codes.iter().map(Encodable::length).sum());
    codes.iter().for_each(|code| code.encode(&mut plain));
    plain.len().encode(out);
    let mut compressed = Vec::new();
    if !plain.is_empty() {
        compressed = compress(&plain, LEVEL);
    }
    compressed.as_slice().encode(out);
}

/// Reads what [`put`] wrote.
pub(crate) fn read(fields: &mut Reader) -> Result<Vec<Bytes>, Malformed> {
    let size = fields.size()?;
    let compressed = fields.string()?;
    // The format allows any amount of padding, which would only waste our link.
    if compressed.len() > most_compressed_bytes(size) {
        return Err(Malformed);
    }
    let plain = Bytes::from(decompress(compressed, size)?);
    Reader::new(&plain).all(MAX_ITEMS, |codes| Ok(plain.slice_ref(codes.string()?)))
}

/// What `size` bytes that do not compress may come to. It is never less than Zstandard's own bound.
fn most_compressed_bytes(size: usize) -> usize {
    size + size / 256 + 64
}
