//! Runs of slots. Those with small numbers go by their numbers, and the others by their keys.
//!
//! Only the lengths of their values are written here. The values travel in a string of their own, just
//! as they lie in memory, so that both sides copy them all at once.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::Leaves;

use super::keys::KeyCoder;
use super::slot_numbers::{MAX_NUMBER, SLOT_NUMBERS};
use super::streams::{Input, Output};
use crate::Malformed;

/// A value has 1 to 32 bytes, and its length less one is sent.
const LENGTH_BITS: u32 = 5;

/// Writes the slots at these indexes, which are consecutive slots of one tree.
pub(super) fn put_run(slots: &Leaves, mut at: Range<usize>, out: &mut Output) {
    let (keys, numbers) = (slots.keys(), &*SLOT_NUMBERS);
    let length = |index| slots.value(index).len().wrapping_sub(1) as u64;
    let mut coder = KeyCoder::begin_writing(&keys[at.clone()], out);
    while !at.is_empty() {
        let numbered = at.clone().find_map(|index| Some((index, numbers.number(&keys[index])?)));
        let keyed = at.start..numbered.map_or(at.end, |(index, _)| index);
        out.bits.put_number(keyed.len() as u32);
        for index in keyed {
            coder.put(&keys[index], out);
            out.bits.put(length(index), LENGTH_BITS);
        }
        let Some((index, number)) = numbered else { break };
        out.bits.put_number(number);
        coder.pass(&keys[index]);
        out.bits.put(length(index), LENGTH_BITS);
        at.start = index + 1;
    }
}

/// Reads runs of these sizes, which with their `values` must come to exactly `size` bytes.
pub(super) fn read(
    counts: impl Iterator<Item = u32> + Clone,
    values: &[u8],
    size: usize,
    input: &mut Input,
) -> Result<Leaves, Malformed> {
    let total: u64 = counts.clone().map(u64::from).sum();
    if total * 32 + values.len() as u64 != size as u64 {
        return Err(Malformed);
    }
    let mut keys = Vec::with_capacity(total as usize);
    let (mut ends, mut end) = (Vec::with_capacity(total as usize), 0);
    for count in counts {
        read_run(count, input, |key, length| {
            end += length;
            keys.push(key);
            ends.push(end);
        })?;
    }
    Leaves::from_parts(keys, ends, values.to_vec()).ok_or(Malformed)
}

/// Gives `add` the key of each slot, and the length of its value.
#[inline]
fn read_run(
    mut count: u32,
    input: &mut Input,
    mut add: impl FnMut(B256, u32),
) -> Result<(), Malformed> {
    let (mut coder, numbers) = (KeyCoder::begin_reading(count, input)?, &*SLOT_NUMBERS);
    let length = |input: &mut Input| input.bits.take(LENGTH_BITS) as u32 + 1;
    while count > 0 {
        let keyed = input.bits.number(count)?;
        for _ in 0..keyed {
            add(coder.read(input)?, length(input));
        }
        count -= keyed;
        if count > 0 {
            let key = numbers.key(input.bits.number(MAX_NUMBER)?);
            coder.pass(&key);
            add(key, length(input));
            count -= 1;
        }
    }
    Ok(())
}
