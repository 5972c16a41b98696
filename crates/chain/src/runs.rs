//! Runs of headers without signatures, as the header log stores them and lark/3 carries them.
//!
//! A header that follows its parent is packed without the fields that the parent gives. No header of a run is
//! trusted until [`ancestors`] has found that a trusted hash leads to it.

use alloy_primitives::B256;
use alloy_rlp::{Decodable, Encodable};

use crate::{BlockRef, Header};

/// The packed size of a header that follows its parent and is no handover.
pub const PACKED_HEADER_BYTES: usize = 76;

/// The first byte of a packed header says what follows. A child has its time, root, block hash and block size.
const CHILD: u8 = 0;
/// The same, and then the hash of the next validators.
const HANDOVER: u8 = 1;
/// The RLP of the whole header.
const WHOLE: u8 = 2;

/// Appends `headers` to `out`. They may be any headers, but only a child after its parent is made smaller.
pub fn pack_headers(headers: &[Header], out: &mut Vec<u8>) {
    let mut before = None;
    for header in headers {
        let start = out.len();
        out.push(if header.is_handover() { HANDOVER } else { CHILD });
        out.extend(header.timestamp_ms.to_be_bytes());
        out.extend(header.root);
        out.extend(header.block_hash);
        out.extend(&header.block_bytes.to_be_bytes()[5..]);
        if header.is_handover() {
            out.extend(header.next_validators);
        }
        if unpack_header(before, &mut &out[start..]) != Some(*header) {
            out.truncate(start);
            out.push(WHOLE);
            header.encode(out);
        }
        before = Some(header);
    }
}

/// The headers in `packed`, unless it is malformed or has more than `most`.
pub fn unpack_headers(mut packed: &[u8], most: usize) -> Option<Vec<Header>> {
    let mut headers = Vec::new();
    while !packed.is_empty() && headers.len() < most {
        headers.push(unpack_header(headers.last(), &mut packed)?);
    }
    packed.is_empty().then_some(headers)
}

fn unpack_header(before: Option<&Header>, packed: &mut &[u8]) -> Option<Header> {
    let kind = match take(packed)? {
        [WHOLE] => return Header::decode(packed).ok(),
        [kind @ (CHILD | HANDOVER)] => kind,
        _ => return None,
    };
    let timestamp_ms = u64::from_be_bytes(take(packed)?);
    let child = before?.child_without_block(timestamp_ms, take(packed)?.into());
    let block_hash = take(packed)?.into();
    let [high, middle, low] = take(packed)?;
    let block_bytes = u32::from_be_bytes([0, high, middle, low]).into();
    let next_validators = if kind == HANDOVER { take(packed)?.into() } else { B256::ZERO };
    Some(Header { block_hash, block_bytes, next_validators, ..child })
}

fn take<const N: usize>(packed: &mut &[u8]) -> Option<[u8; N]> {
    let (taken, rest) = packed.split_first_chunk()?;
    *packed = rest;
    Some(*taken)
}

/// The header of `newest` and those before it, oldest first, and `count` in all at most.
///
/// `find` offers a header for each block in turn, from the newest down. The run ends at the first block for which
/// it offers none, or one with another hash.
pub fn ancestors(
    newest: BlockRef,
    count: usize,
    mut find: impl FnMut(BlockRef) -> Option<Header>,
) -> Vec<Header> {
    let mut run = Vec::new();
    let mut next = Some(newest);
    while run.len() < count
        && let Some(block) = next
        && let Some(header) = find(block).filter(|header| header.block_ref() == block)
    {
        next = header.parent_ref();
        run.push(header);
    }
    run.reverse();
    run
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chain(count: usize) -> Vec<Header> {
        let next = |parent: &Header| Some(parent.child(parent.number, parent.hash(), &[7; 300]));
        std::iter::successors(Some(Header::default()), next).take(count).collect()
    }

    fn packed(headers: &[Header]) -> Vec<u8> {
        let mut out = Vec::new();
        pack_headers(headers, &mut out);
        assert_eq!(unpack_headers(&out, headers.len()).as_deref(), Some(headers));
        out
    }

    #[test]
    fn a_header_after_its_parent_takes_76_bytes_and_a_handover_32_more() {
        let mut headers = chain(3);
        let first_bytes = packed(&headers[..1]).len();
        assert_eq!(packed(&headers).len(), first_bytes + 2 * PACKED_HEADER_BYTES);
        headers[2].next_validators = B256::repeat_byte(1);
        headers.push(headers[2].child(9, B256::ZERO, &[]));
        assert_eq!(packed(&headers).len(), first_bytes + 3 * PACKED_HEADER_BYTES + 32);
    }

    #[test]
    fn a_gap_a_restart_of_the_network_and_a_huge_block_size_are_packed_without_loss() {
        let headers = chain(4);
        packed(&[headers[0], headers[2], headers[3]]);
        packed(&[headers[0], Header { epoch: 2, handover: B256::repeat_byte(1), ..headers[1] }]);
        packed(&[headers[0], Header { block_bytes: 1 << 24, ..headers[1] }]);
    }

    #[test]
    fn a_run_that_is_cut_short_too_long_or_begins_with_a_child_is_malformed() {
        let bytes = packed(&chain(3));
        assert_eq!(unpack_headers(&bytes[..bytes.len() - 1], 3), None);
        assert_eq!(unpack_headers(&bytes, 2), None);
        assert_eq!(unpack_headers(&bytes[bytes.len() - PACKED_HEADER_BYTES..], 3), None);
    }

    #[test]
    fn ancestors_end_at_the_count_at_block_zero_or_at_a_header_with_another_hash() {
        let mut headers = chain(6);
        let newest = headers[5].block_ref();
        let run = |headers: &[Header], count| {
            ancestors(newest, count, |block| Some(headers[block.number as usize]))
        };
        assert_eq!(run(&headers, 2), headers[4..]);
        assert_eq!(run(&headers, 99), headers);
        headers[2].timestamp_ms += 1;
        assert_eq!(run(&headers, 99), headers[3..]);
    }
}
