//! Runs of leaves as snap/1 has them. Each direction is one pass that allocates nothing for a leaf.

use std::ops::Range;

use alloy_primitives::B256;
use alloy_rlp::{EMPTY_STRING_CODE, Encodable, Header};
use larkspur_trie::{Kind, Leaves};

use crate::Malformed;
use crate::reader::Reader;

/// The RLP header of a key.
const KEY_HEADER: u8 = EMPTY_STRING_CODE + 32;

/// Appends snap/1's `[key, body]` for each leaf. An account's body is its slim list. A slot's is a
/// string that holds the value's own RLP.
pub(crate) fn put_pairs(kind: Kind, leaves: &Leaves, at: Range<usize>, out: &mut Vec<u8>) {
    for (key, value) in leaves.slice(at) {
        let wrapped = kind == Kind::Slot && !matches!(value, [..EMPTY_STRING_CODE]);
        let body = Header { list: false, payload_length: value.length() };
        let body_length = if wrapped { body.length_with_payload() } else { value.len() };
        Header { list: true, payload_length: 1 + key.len() + body_length }.encode(out);
        out.push(KEY_HEADER);
        out.extend_from_slice(key.as_slice());
        if wrapped {
            body.encode(out);
            Header { list: false, payload_length: value.len() }.encode(out);
        }
        out.extend_from_slice(value);
    }
}

/// Adds the leaves of a snap/1 list to `leaves`, and counts them.
pub(crate) fn read_pairs(
    kind: Kind,
    mut pairs: Reader,
    leaves: &mut Leaves,
) -> Result<u32, Malformed> {
    let mut count = 0;
    while !pairs.is_empty() {
        let mut pair = pairs.list()?;
        let key = B256::try_from(pair.string()?).map_err(|_| Malformed)?;
        let value = match kind {
            Kind::Account => {
                let slim = pair.rest();
                pair.list()?;
                slim
            }
            Kind::Slot => {
                let mut body = Reader::new(pair.string()?);
                let value = body.string()?;
                body.finish(value)?
            }
        };
        leaves.push(key, pair.finish(value)?);
        count += 1;
    }
    Ok(count)
}

/// The indexes of consecutive runs of these sizes, none of them past `total`.
pub(crate) fn runs(
    counts: impl Iterator<Item = u32>,
    total: usize,
) -> impl Iterator<Item = Range<usize>> {
    counts.scan(0, move |end: &mut usize, count| {
        let start = *end;
        *end = total.min(start + count as usize);
        Some(start..*end)
    })
}
