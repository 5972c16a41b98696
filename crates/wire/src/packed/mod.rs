//! The leaves of lark/1's ranges, without what the receiver can work out for itself.
//!
//! "Packed ranges" in `docs/design/lark-1.md` has the format. Nothing is carried from one reply to the next.
//! A reply can unpack to many times its length, so it states its unpacked size first. The receiver
//! makes room for that, or refuses it unread, and unpacking stops as soon as it is exceeded.

mod accounts;
mod bits;
mod keys;
mod packer;
mod slot_numbers;
mod slots;
mod streams;

use alloy_rlp::Encodable;
use larkspur_chain::rlp::put_string;
use larkspur_trie::Leaves;

use self::bits::{BitReader, BitWriter};
pub use self::packer::{LeafPacker, PackedLeaves};
use self::streams::{Input, Output};
use crate::Malformed;
use crate::leaves::runs;
use crate::reader::Reader;

/// What a leaf of a large tree takes in the string of bits, rounded up.
const USUAL_BIT_BYTES: usize = 4;

/// The string of bits that has only the number 0.
const NO_ACCOUNTS: &[u8] = &[1];

/// Appends the three strings that hold `accounts`, and `slots` in runs of these sizes.
pub(crate) fn put(
    accounts: &Leaves,
    slots: &Leaves,
    counts: impl Iterator<Item = u32>,
    out: &mut Vec<u8>,
) {
    let mut bits = Vec::new();
    put_string(out, |bytes| {
        let bit_bytes = USUAL_BIT_BYTES * (accounts.len() + slots.len());
        let mut out =
            Output { bytes: std::mem::take(bytes), bits: BitWriter::with_capacity(bit_bytes) };
        accounts::put(accounts, &mut out);
        runs(counts, slots.len()).for_each(|tree| slots::put_run(slots, tree, &mut out));
        (*bytes, bits) = (out.bytes, out.bits.finish());
    });
    bits.as_slice().encode(out);
    slots.values(0..slots.len()).encode(out);
}

/// Reads what [`put`] wrote: accounts and slots, which must come to exactly `size` bytes.
pub(crate) fn read(
    size: usize,
    counts: impl Iterator<Item = u32> + Clone,
    fields: &mut Reader,
) -> Result<(Leaves, Leaves), Malformed> {
    let (bytes, bits) = (fields.string()?, fields.string()?);
    // A refusal need not say that it has no accounts.
    let bits = if size == 0 && bits.is_empty() { NO_ACCOUNTS } else { bits };
    let mut input = Input { bytes, bits: BitReader::new(bits) };
    let accounts = accounts::read(size, &mut input)?;
    let slots = slots::read(counts, fields.string()?, size - accounts.bytes(), &mut input)?;
    input.finish()?;
    Ok((accounts, slots))
}
