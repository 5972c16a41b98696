//! The leaves of lark/1's ranges, without what the receiver can work out for itself.
//!
//! "Packed ranges" in `docs/design/lark.md` has the format. Nothing is carried from one reply to the next.
//! A reply can unpack to many times its length, so it states its unpacked size first. The receiver
//! makes room for that, or refuses it unread, and unpacking stops as soon as it is exceeded.

mod accounts;
mod bits;
mod keys;
mod packer;
mod slot_numbers;
mod slots;
mod streams;
mod values;

use std::ops::Range;

use larkspur_trie::Leaves;

use self::bits::BitReader;
pub use self::packer::{LeafPacker, PackedLeaves};
use self::streams::Input;
use self::values::Values;
use crate::Malformed;
use crate::leaves::runs;
use crate::reader::Reader;

/// The string of bits that has only the number 0.
const NO_ACCOUNTS: &[u8] = &[1];

/// Packs `accounts`, and `slots` in runs of these sizes.
pub(crate) fn pack(
    accounts: &Leaves,
    slots: &Leaves,
    counts: impl Iterator<Item = u32>,
) -> PackedLeaves {
    let mut packer = LeafPacker::with_capacity(Some(accounts.bytes()), slots.bytes());
    for (index, key) in accounts.keys().iter().enumerate() {
        packer.push_any_account(key.into(), accounts.value_within(index));
    }
    let push_slots = |packer: &mut LeafPacker, at: Range<usize>| {
        for index in at {
            packer.push_slot((&slots.keys()[index]).into(), slots.value_within(index));
        }
    };
    let mut end = 0;
    for run in runs(counts, slots.len()) {
        end = run.end;
        push_slots(&mut packer, run);
        packer.end_run();
    }
    // Slots that are in no run make a message that does not decode.
    push_slots(&mut packer, end..slots.len());
    packer.finish()
}

/// Reads what [`pack`] made: accounts and slots, which must come to exactly `size` bytes.
pub(crate) fn read(
    size: usize,
    counts: impl Iterator<Item = u32> + Clone,
    fields: &mut Reader,
) -> Result<(Leaves, Leaves), Malformed> {
    let bytes = fields.string()?;
    let bits = fields.string()?;
    // A refusal need not say that it has no accounts.
    let bits = if size == 0 && bits.is_empty() { NO_ACCOUNTS } else { bits };
    let mut input = Input { bytes, bits: BitReader::new(bits) };
    let accounts = accounts::read(size, &mut input)?;
    let slots = slots::read(counts, Values::read(fields)?, size - accounts.bytes(), &mut input)?;
    input.finish()?;
    Ok((accounts, slots))
}
