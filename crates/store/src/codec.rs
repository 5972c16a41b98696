//! The small encodings that records are built from. Every `take_` reads off the front of its input.

use std::num::NonZeroU32;

use alloy_primitives::B256;
use larkspur_trie::{Malformed, NodeRef, Path, Tree};

use crate::files::{Location, LogPosition};

#[inline]
pub(crate) fn require(holds: bool) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed) }
}

#[inline]
pub(crate) fn take<'a>(input: &mut &'a [u8], len: usize) -> Result<&'a [u8], Malformed> {
    input.split_off(..len).ok_or(Malformed)
}

#[inline]
pub(crate) fn take_byte(input: &mut &[u8]) -> Result<u8, Malformed> {
    input.split_off_first().copied().ok_or(Malformed)
}

#[inline]
pub(crate) fn take_hash(input: &mut &[u8]) -> Result<B256, Malformed> {
    take(input, 32).map(B256::from_slice)
}

/// Seven bits a byte, lowest first.
#[inline]
pub(crate) fn put_number(mut number: usize, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
pub(crate) fn take_number(input: &mut &[u8]) -> Result<u32, Malformed> {
    let mut number = 0;
    for shift in (0..32).step_by(7) {
        let byte = take_byte(input)?;
        number |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(Malformed)
}

/// Bytes after their length.
#[inline]
pub(crate) fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put_number(bytes.len(), out);
    out.extend_from_slice(bytes);
}

/// What `fill` appends, after its length. That has two bytes or more, so that nothing need be moved.
#[inline]
pub(crate) fn put_bytes_with(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    out.extend([0; 2]);
    let start = out.len();
    fill(out);
    let len = out.len() - start;
    if len < 1 << 14 {
        out[start - 2..start].copy_from_slice(&[len as u8 | 0x80, (len >> 7) as u8]);
    } else {
        let mut number = Vec::new();
        put_number(len, &mut number);
        out.splice(start - 2..start, number);
    }
}

#[inline]
pub(crate) fn take_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let len = take_number(input)?;
    take(input, len as usize)
}

pub(crate) fn put_tree(tree: Tree, out: &mut Vec<u8>) {
    put_bytes(tree.account().as_ref().map_or(&[], |account| &account.0), out);
}

pub(crate) fn take_tree(input: &mut &[u8]) -> Result<Tree, Malformed> {
    match take_bytes(input)? {
        [] => Ok(Tree::Accounts),
        account => B256::try_from(account).map(Tree::Storage).map_err(|_| Malformed),
    }
}

/// A path without the whole bytes that it shares with `above`, which leads to it.
#[inline]
pub(crate) fn put_path(path: &Path, above: &Path, out: &mut Vec<u8>) {
    out.push(path.depth() as u8);
    // That is a byte or two, for which a call to copy them costs more.
    for byte in &path.first_key().0[above.depth() / 2..path.depth().div_ceil(2)] {
        out.push(*byte);
    }
}

#[inline]
pub(crate) fn take_path(input: &mut &[u8], above: &Path) -> Result<Path, Malformed> {
    let depth = usize::from(take_byte(input)?);
    if !(above.depth()..=64).contains(&depth) {
        return Err(Malformed);
    }
    let first = above.depth() / 2;
    let own = take(input, depth.div_ceil(2) - first)?;
    let nibble = |at: usize| own[at / 2 - first] >> (4 - at % 2 * 4) & 0x0f;
    let path = (above.depth()..depth).fold(*above, |path, at| path.child(nibble(at)));
    // Reads take the start of a key from these whole bytes, so a spare half must be as it was written.
    require(own.iter().zip(&path.first_key()[first..]).all(|(a, b)| a == b))?;
    Ok(path)
}

#[inline]
pub(crate) fn put_node(node: &NodeRef, out: &mut Vec<u8>) {
    // A copy of fixed length is inlined, and nearly every reference is a hash.
    match node.as_slice().as_array::<32>() {
        Some(hash) => {
            out.push(32);
            out.extend(*hash);
        }
        None => put_bytes(node.as_slice(), out),
    }
}

#[inline]
pub(crate) fn take_node(input: &mut &[u8]) -> Result<NodeRef, Malformed> {
    match take_bytes(input)? {
        node if (1..=32).contains(&node.len()) => Ok(NodeRef::from_slice(node)),
        _ => Err(Malformed),
    }
}

/// A location, or a length of zero for none.
pub(crate) fn put_location(location: Option<Location>, out: &mut Vec<u8>) {
    let Some(Location { start, len }) = location else { return out.push(0) };
    for number in [len.get(), start.file, start.offset] {
        put_number(number as usize, out);
    }
}

pub(crate) fn take_location(input: &mut &[u8]) -> Result<Option<Location>, Malformed> {
    let Some(len) = NonZeroU32::new(take_number(input)?) else { return Ok(None) };
    let start = LogPosition { file: take_number(input)?, offset: take_number(input)? };
    Ok(Some(Location { start, len }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_come_back_whether_their_length_was_written_before_or_after_them() {
        for len in [0, 1, 127, 128, (1 << 14) - 1, 1 << 14, 1 << 21] {
            let (bytes, mut out) = (vec![7; len], Vec::new());
            put_bytes(&bytes, &mut out);
            put_bytes_with(&mut out, |out| out.extend(&bytes));
            let mut input = &out[..];
            assert!(take_bytes(&mut input).unwrap() == bytes);
            assert!(take_bytes(&mut &input[..input.len() - 1]).is_err());
            assert!(take_bytes(&mut input).unwrap() == bytes && input.is_empty());
        }
    }

    #[test]
    fn a_path_comes_back_below_any_path_that_leads_to_it() {
        let key = alloy_primitives::keccak256("any");
        for depth in 0..=64 {
            for above in (0..=depth).map(|depth| Path::new(&key, depth)) {
                let path = Path::new(&key, depth);
                let mut out = Vec::new();
                put_path(&path, &above, &mut out);
                let mut input = &out[..];
                assert_eq!((take_path(&mut input, &above), input), (Ok(path), &[][..]));
            }
        }
    }

    #[test]
    fn a_path_that_is_longer_than_a_key_or_shorter_than_its_parent_is_refused() {
        assert!(take_path(&mut &[65; 40][..], &Path::ROOT).is_err());
        assert!(take_path(&mut &[1; 40][..], &Path::new(&B256::ZERO, 2)).is_err());
    }
}
