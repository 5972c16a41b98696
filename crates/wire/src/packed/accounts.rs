//! A run of accounts. The framing of their slim RLP is left out, and so is any code hash that an
//! earlier account of the run has had: many contracts are copies of a few.

use alloy_primitives::B256;
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE};
use larkspur_trie::{Leaves, Value};

use super::keys::KeyCoder;
use super::streams::Input;
use crate::Malformed;
use crate::leaves::LONG_LIST;

/// The RLP header of a hash, and of the longest number.
const HASH_HEADER: u8 = EMPTY_STRING_CODE + 32;

/// More than most accounts take without their keys.
const USUAL_BYTES: usize = 32;

/// One bit says whether an account has a storage root, and the next whether it has code.
pub(super) const FLAG_BITS: u32 = 2;

/// A slim account, cut into its fields.
pub(super) struct Fields<'a> {
    /// The RLP of the nonce, and of the balance.
    pub numbers: Value<'a>,
    pub storage_root: Option<&'a [u8; 32]>,
    pub code_hash: Option<&'a [u8; 32]>,
}

/// Reads the accounts, and fails if they are more than `most_bytes`.
pub(super) fn read(most_bytes: usize, input: &mut Input) -> Result<Leaves, Malformed> {
    let count = input.bits.number(u32::MAX)?;
    let mut coder = KeyCoder::begin_reading(count, input)?;
    let room = (count as usize).min(most_bytes / size_of::<B256>());
    let mut keys = Vec::with_capacity(room);
    let mut ends = Vec::with_capacity(room);
    let mut values = Vec::with_capacity(room * USUAL_BYTES);
    let mut code_hashes = Vec::new();
    let mut rest = *input;
    for _ in 0..count {
        let flags = coder.read(FLAG_BITS, &mut rest, &mut keys)?;
        let length = numbers_length(rest.bytes).ok_or(Malformed)?;
        let numbers = Value::take(&mut rest.bytes, length)?;
        let storage_root = if flags & 1 == 0 { None } else { Some(rest.array()?) };
        let code_hash =
            if flags & 2 == 0 { None } else { Some(read_code_hash(&mut code_hashes, &mut rest)?) };
        Fields { numbers, storage_root, code_hash }.join(&mut values);
        ends.push(values.len() as u32);
        if keys.len() * size_of::<B256>() + values.len() > most_bytes {
            return Err(Malformed);
        }
    }
    *input = rest;
    Leaves::from_parts(keys, ends, values).ok_or(Malformed)
}

#[inline(always)]
fn read_code_hash<'a>(
    known: &mut Vec<&'a [u8; 32]>,
    input: &mut Input<'a>,
) -> Result<&'a [u8; 32], Malformed> {
    if input.bits.flag() {
        let index = input.bits.take(index_width(known.len()));
        return known.get(index as usize).copied().ok_or(Malformed);
    }
    let hash = input.array()?;
    known.push(hash);
    Ok(hash)
}

/// The bits that it takes to name one of `count` things.
pub(super) fn index_width(count: usize) -> u32 {
    count.next_power_of_two().ilog2()
}

impl<'a> Fields<'a> {
    /// What is written for a value that is not a valid account, so that the message does not decode
    /// either.
    pub(super) fn unreadable() -> Self {
        Self { numbers: [u8::MAX].as_slice().into(), storage_root: None, code_hash: None }
    }

    #[inline(always)]
    pub(super) fn of(slim: Value<'a>) -> Option<Self> {
        let (header, len) = match *slim.as_slice() {
            [short @ EMPTY_LIST_CODE..LONG_LIST, ..] => (1, short - EMPTY_LIST_CODE),
            [LONG_LIST, long @ 56..=255, ..] => (2, long),
            _ => return None,
        };
        let fields = slim.as_slice().get(header..).filter(|it| it.len() == len.into())?;
        let length = numbers_length(fields)?;
        let mut rest = fields.get(length..)?;
        let numbers = Value::within(slim.with_rest(), header..header + length);
        let storage_root = split_hash(&mut rest)?;
        let code_hash = split_hash(&mut rest)?;
        rest.is_empty().then_some(Self { numbers, storage_root, code_hash })
    }

    /// The same without a check. Most accounts are too short for a hash, and need not be parsed.
    #[inline(always)]
    pub(super) fn of_well_formed(slim: Value<'a>) -> Self {
        match slim.as_slice().len() {
            len @ 3..=32 => {
                let numbers = Value::within(slim.with_rest(), 1..len - 2);
                Self { numbers, storage_root: None, code_hash: None }
            }
            _ => Self::of(slim).unwrap_or_else(Self::unreadable),
        }
    }

    /// The length of its slim encoding.
    #[inline(always)]
    pub(super) fn slim_len(&self) -> usize {
        let len = self.payload_len();
        len + if len < 56 { 1 } else { 2 }
    }

    #[inline(always)]
    fn payload_len(&self) -> usize {
        let hashes = [self.storage_root, self.code_hash];
        self.numbers.as_slice().len() + 2 + 32 * hashes.iter().flatten().count()
    }

    /// Appends this account to `slim`.
    #[inline(always)]
    fn join(&self, slim: &mut Vec<u8>) {
        let hashes = [self.storage_root, self.code_hash];
        let len = self.payload_len();
        if len < 56 {
            slim.push(EMPTY_LIST_CODE + len as u8);
        } else {
            slim.extend_from_slice(&[LONG_LIST, len as u8]);
        }
        self.numbers.append_to(slim);
        for hash in hashes {
            match hash {
                Some(hash) => {
                    slim.push(HASH_HEADER);
                    slim.extend_from_slice(hash);
                }
                None => slim.push(EMPTY_STRING_CODE),
            }
        }
    }
}

/// The length of the two RLP numbers that `rlp` starts with.
#[inline]
fn numbers_length(rlp: &[u8]) -> Option<usize> {
    let end_of_number = |start: usize| {
        let first = rlp.get(start).filter(|first| **first <= HASH_HEADER)?;
        Some(start + 1 + usize::from(first.saturating_sub(EMPTY_STRING_CODE)))
    };
    end_of_number(end_of_number(0)?)
}

/// Takes a hash, or the empty string that stands for none, off the front of `rlp`.
#[inline]
fn split_hash<'a>(rlp: &mut &'a [u8]) -> Option<Option<&'a [u8; 32]>> {
    match *rlp.split_off_first()? {
        EMPTY_STRING_CODE => Some(None),
        HASH_HEADER => Some(Some(rlp.split_off(..32)?.try_into().ok()?)),
        _ => None,
    }
}
