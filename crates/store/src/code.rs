//! The record of a code: its hash, and then its bytes.
//!
//! A *small* code goes without its hash, in its record and in the snapshot, and is hashed whenever it is
//! read. Those copies would take more room than the code, and more than the size limit has for it.

use std::ops::Range;

use alloy_primitives::{B256, keccak256};
use larkspur_trie::Malformed;

use crate::codec::take_hash;
use crate::files::{Location, RecordKind, Records};

/// From this size on, half of a code's size pays for its hash in the record, two snapshots and the reserve.
const LARGE_BYTES: usize = 512;

/// Adds the record of a code.
pub(crate) fn put_code(hash: &B256, code: &[u8], records: &mut Records) -> Range<usize> {
    records.push(RecordKind::Code, |out| {
        if code.len() >= LARGE_BYTES {
            out.extend_from_slice(&hash.0);
        }
        out.extend_from_slice(code);
    })
}

/// The hash of the code in a record with this body, and that code.
pub(crate) fn take_code(mut body: &[u8]) -> Result<(B256, &[u8]), Malformed> {
    if body.len() < LARGE_BYTES {
        return Ok((keccak256(body), body));
    }
    Ok((take_hash(&mut body)?, body))
}

/// Whether the code in this record is small.
pub(crate) fn is_small_code(record: Location) -> bool {
    record.body_bytes() < LARGE_BYTES as u64
}

/// The size of the code in this record.
pub(crate) fn code_bytes(record: Location) -> u64 {
    let hash_bytes = if is_small_code(record) { 0 } else { size_of::<B256>() };
    record.body_bytes() - hash_bytes as u64
}
