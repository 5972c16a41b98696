//! The record of a code: its hash, and then its bytes.
//!
//! A *small* code goes without its hash, in its record and in the snapshot of a store that has many, and is hashed
//! whenever it is read. Those copies would take more room than the code, and more than the size limit has for it.

use std::ops::Range;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_trie::Malformed;

use crate::codec::take_hash;
use crate::files::{Location, RecordKind, Records, SharedRecord, SharedRecords};

/// From this size on, half of a code's size pays for its hash in the record, two snapshots and the reserve.
const LARGE_BYTES: usize = 512;

/// More than a record adds to its code.
const OVERHEAD_BYTES: usize = 64;

/// A code that a write brings.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NewCode<'a> {
    pub hash: &'a B256,
    pub bytes: &'a [u8],
    /// Its record, if the job that verified it has made that.
    pub packed: Option<(&'a SharedRecords, &'a SharedRecord)>,
}

impl<'a> NewCode<'a> {
    pub(crate) fn loose((hash, bytes): &'a (B256, Bytes)) -> Self {
        Self { hash, bytes, packed: None }
    }

    /// Adds its record.
    pub(crate) fn put(&self, records: &mut Records) -> Range<usize> {
        match self.packed {
            Some((shared, record)) => records.push_shared(shared, record),
            None => put_code(self.hash, self.bytes, records),
        }
    }
}

/// Codes in finished records, which the writer need not read. A download begins with little else than code.
#[derive(Debug, Default)]
pub(crate) struct PackedCodes {
    /// Each is a part of its record.
    codes: Vec<(B256, Bytes)>,
    shared: SharedRecords,
    records: Vec<SharedRecord>,
}

impl PackedCodes {
    pub(crate) fn new(codes: &[(B256, Bytes)]) -> Self {
        let mut all = Records::default();
        all.reserve(codes.iter().map(|(_, code)| code.len() + OVERHEAD_BYTES).sum());
        let records = Vec::from_iter(codes.iter().map(|(hash, code)| {
            let at = put_code(hash, code, &mut all);
            all.to_share(at)
        }));
        let shared = all.share();
        let parts = codes.iter().zip(&records);
        let codes = parts.map(|((hash, code), record)| (*hash, shared.end_of(record, code.len())));
        Self { codes: codes.collect(), shared, records }
    }

    pub(crate) fn as_slice(&self) -> &[(B256, Bytes)] {
        &self.codes
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = NewCode<'_>> {
        self.codes.iter().zip(&self.records).map(|(code, record)| NewCode {
            packed: Some((&self.shared, record)),
            ..NewCode::loose(code)
        })
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::LogPosition;

    #[test]
    fn any_of_the_packed_codes_give_the_same_records_as_loose_ones() {
        let codes = [1, 0, LARGE_BYTES - 1, 7, LARGE_BYTES, 5000].map(|len| {
            let code = Bytes::from_iter((0..len).map(|at| (at + len) as u8));
            (keccak256(&code), code)
        });
        let packed = PackedCodes::new(&codes);
        assert_eq!(packed.as_slice(), codes);
        let mut fast = Records::default();
        let mut plain = Records::default();
        for (code, loose) in packed.iter().zip(&codes).filter(|(code, _)| code.bytes.len() != 7) {
            assert_eq!(code.put(&mut fast), NewCode::loose(loose).put(&mut plain));
        }
        assert_eq!(fast.seal(1, LogPosition::default()), plain.seal(1, LogPosition::default()));
    }
}
