//! Runs of leaves as snap/1 has them. Each direction is one pass that allocates nothing for a leaf.

use std::ops::Range;

use alloy_primitives::B256;
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE, Encodable, Header};
use larkspur_trie::{Kind, Leaves, Value};

use crate::Malformed;
use crate::reader::Reader;

/// The RLP header of a key.
const KEY_HEADER: u8 = EMPTY_STRING_CODE + 32;

/// The first byte of a list of 56 to 255 bytes.
pub(crate) const LONG_LIST: u8 = EMPTY_LIST_CODE + 56;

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
        if kind == Kind::Slot
            && let Some((key, value, rest)) = usual_slot(pairs.rest())
        {
            leaves.push_value(key.into(), value);
            pairs = Reader::new(rest);
        } else {
            let (key, value) = read_pair(kind, &mut pairs)?;
            leaves.push(key, value);
        }
        count += 1;
    }
    Ok(count)
}

#[inline]
fn read_pair<'a>(kind: Kind, pairs: &mut Reader<'a>) -> Result<(B256, &'a [u8]), Malformed> {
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
    pair.finish((key, value))
}

/// The first of `pairs` and the rest, if it is a slot of 2 to 32 bytes. All four headers of such a one follow from
/// its length, so they are compared and not parsed.
#[inline(always)]
fn usual_slot(pairs: &[u8]) -> Option<(&[u8; 32], Value<'_>, &[u8])> {
    let [first, second, ..] = *pairs else { return None };
    let is_long = first == LONG_LIST;
    let list_len = if is_long { second } else { first.wrapping_sub(EMPTY_LIST_CODE) };
    let (start, mut rest) = pairs[1 + usize::from(is_long)..].split_first_chunk::<35>()?;
    let [key_header, key @ .., body_header, value_header] = start;
    let len = list_len.wrapping_sub(start.len() as u8);
    let is_usual = (2..=32).contains(&len)
        && is_long == (list_len >= LONG_LIST - EMPTY_LIST_CODE)
        && *key_header == KEY_HEADER
        && *body_header == EMPTY_STRING_CODE + len + 1
        && *value_header == EMPTY_STRING_CODE + len;
    let value = Value::take(&mut rest, len.into()).ok()?;
    is_usual.then_some((key, value, rest))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_usual_slot_is_read_as_any_other_is_whichever_byte_is_changed() {
        for len in 1..=33 {
            let slots =
                Leaves::from_iter([1, 2].map(|key| (B256::repeat_byte(key), vec![0x90; len])));
            let mut pairs = Vec::new();
            put_pairs(Kind::Slot, &slots, 0..2, &mut pairs);
            assert_eq!(usual_slot(&pairs).is_some(), (2..=32).contains(&len));
            for (at, byte) in (0..40).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
                let mut changed = pairs.clone();
                changed[at] = byte;
                let Some((key, value, rest)) = usual_slot(&changed) else { continue };
                let mut plain = Reader::new(&changed);
                assert_eq!(read_pair(Kind::Slot, &mut plain), Ok((key.into(), value.as_slice())));
                assert_eq!(plain.rest(), rest);
            }
        }
    }
}
