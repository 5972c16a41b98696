//! A run of accounts. The framing of their slim RLP is left out, and so is any code hash that an
//! earlier account of the run has had: many contracts are copies of a few.

use alloy_primitives::B256;
use alloy_primitives::map::B256Map;
use alloy_rlp::{EMPTY_STRING_CODE, Header};
use larkspur_trie::Leaves;

use super::keys::KeyCoder;
use super::streams::{Input, Output};
use crate::Malformed;

/// The RLP header of a hash, and of the longest number.
const HASH_HEADER: u8 = EMPTY_STRING_CODE + 32;

/// About the size of an account with its key.
const USUAL_BYTES: usize = 50;

/// A slim account, cut into its fields.
struct Fields<'a> {
    /// The RLP of the nonce, and of the balance.
    numbers: &'a [u8],
    storage_root: Option<&'a [u8; 32]>,
    code_hash: Option<&'a [u8; 32]>,
}

/// Writes the accounts, and before them their count.
pub(super) fn put(accounts: &Leaves, out: &mut Output) {
    out.bits.put_number(accounts.len() as u32);
    let mut coder = KeyCoder::begin_writing(accounts.keys(), out);
    let mut code_indexes = B256Map::with_capacity_and_hasher(accounts.len() / 4, <_>::default());
    for (key, slim) in accounts.iter() {
        coder.put(key, out);
        let fields = Fields::of(slim).unwrap_or(Fields::UNREADABLE);
        out.bytes.extend_from_slice(fields.numbers);
        out.bits.put_flag(fields.storage_root.is_some());
        out.bits.put_flag(fields.code_hash.is_some());
        if let Some(root) = fields.storage_root {
            out.bytes.extend_from_slice(root);
        }
        let Some(hash) = fields.code_hash else { continue };
        let known = code_indexes.len();
        let index = *code_indexes.entry(B256::from(hash)).or_insert(known as u64);
        let is_repeat = index < known as u64;
        out.bits.put_flag(is_repeat);
        if is_repeat {
            out.bits.put(index, index_width(known));
        } else {
            out.bytes.extend_from_slice(hash);
        }
    }
}

/// Reads what [`put`] wrote, and fails if it is more than `most_bytes`.
pub(super) fn read(most_bytes: usize, input: &mut Input) -> Result<Leaves, Malformed> {
    let count = input.bits.number(u32::MAX)?;
    let mut coder = KeyCoder::begin_reading(count, input)?;
    let mut accounts = Leaves::with_capacity(most_bytes.min(count as usize * USUAL_BYTES));
    let (mut code_hashes, mut slim) = (Vec::new(), Vec::new());
    for _ in 0..count {
        let key = coder.read(input)?;
        let numbers = input.slice(numbers_length(input.bytes).ok_or(Malformed)?)?;
        let (has_storage, has_code) = (input.bits.flag(), input.bits.flag());
        let storage_root = has_storage.then(|| input.array()).transpose()?;
        let code_hash = has_code.then(|| read_code_hash(&mut code_hashes, input)).transpose()?;
        Fields { numbers, storage_root, code_hash }.join(&mut slim);
        accounts.push(key, &slim);
        if accounts.bytes() > most_bytes {
            return Err(Malformed);
        }
    }
    Ok(accounts)
}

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
fn index_width(count: usize) -> u32 {
    count.next_power_of_two().ilog2()
}

impl<'a> Fields<'a> {
    /// Stands for a value that is no account, so that the message is as malformed as that value.
    const UNREADABLE: Self = Self { numbers: &[u8::MAX], storage_root: None, code_hash: None };

    #[inline]
    fn of(mut slim: &'a [u8]) -> Option<Self> {
        let mut rest = Header::decode_bytes(&mut slim, true).ok()?;
        let numbers = rest.split_off(..numbers_length(rest)?)?;
        let (storage_root, code_hash) = (split_hash(&mut rest)?, split_hash(&mut rest)?);
        (rest.is_empty() && slim.is_empty()).then_some(Self { numbers, storage_root, code_hash })
    }

    /// Replaces what is in `slim` with this account.
    #[inline]
    fn join(&self, slim: &mut Vec<u8>) {
        let hashes = [self.storage_root, self.code_hash];
        let payload_length = self.numbers.len() + 2 + 32 * hashes.iter().flatten().count();
        slim.clear();
        Header { list: true, payload_length }.encode(slim);
        slim.extend_from_slice(self.numbers);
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
