//! A run of slots. Those with small numbers go by their numbers, and the others by their keys.

use std::ops::Range;

use larkspur_trie::Leaves;

use super::keys::KeyCoder;
use super::slot_numbers::{MAX_NUMBER, SLOT_NUMBERS};
use super::streams::{Input, Output};
use crate::Malformed;

/// A value has 1 to 32 bytes, and its length less one is sent.
const LENGTH_BITS: u32 = 5;

/// Writes the slots at these indexes, which are consecutive slots of one tree.
pub(super) fn put(slots: &Leaves, mut at: Range<usize>, out: &mut Output) {
    let (keys, numbers) = (slots.keys(), &*SLOT_NUMBERS);
    let mut coder = KeyCoder::begin_writing(&keys[at.clone()], out);
    while !at.is_empty() {
        let numbered = at.clone().find_map(|index| Some((index, numbers.number(&keys[index])?)));
        let keyed = at.start..numbered.map_or(at.end, |(index, _)| index);
        out.bits.put_number(keyed.len() as u32);
        for (key, value) in slots.slice(keyed) {
            coder.put(key, out);
            put_value(value, out);
        }
        let Some((index, number)) = numbered else { break };
        out.bits.put_number(number);
        coder.pass(&keys[index]);
        put_value(slots.value(index), out);
        at.start = index + 1;
    }
}

/// Adds a run of `count` slots to `slots`, and fails if that takes them past `most_bytes`.
pub(super) fn read(
    mut count: u32,
    most_bytes: usize,
    input: &mut Input,
    slots: &mut Leaves,
) -> Result<(), Malformed> {
    let (mut coder, numbers) = (KeyCoder::begin_reading(count, input)?, &*SLOT_NUMBERS);
    while count > 0 {
        // These are hardly larger unpacked, so their size is checked only after them.
        let keyed = input.bits.number(count)?;
        for _ in 0..keyed {
            slots.push(coder.read(input)?, read_value(input)?);
        }
        count -= keyed;
        if count > 0 {
            let key = numbers.key(input.bits.number(MAX_NUMBER)?);
            coder.pass(&key);
            slots.push(key, read_value(input)?);
            count -= 1;
        }
        if slots.bytes() > most_bytes {
            return Err(Malformed);
        }
    }
    Ok(())
}

#[inline]
fn put_value(value: &[u8], out: &mut Output) {
    out.bits.put(value.len().wrapping_sub(1) as u64, LENGTH_BITS);
    out.bytes.extend_from_slice(value);
}

#[inline]
fn read_value<'a>(input: &mut Input<'a>) -> Result<&'a [u8], Malformed> {
    let length = input.bits.take(LENGTH_BITS) as usize + 1;
    input.slice(length)
}
