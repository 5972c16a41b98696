//! Accounts, and the two ways in which they are encoded.
//!
//! The *slim* encoding leaves out an empty storage root and an empty code hash; it is what travels
//! and what is stored. The *full* encoding is what is hashed. Each account has exactly one of each.

use alloy_primitives::{B256, U256, b256};
use alloy_rlp::{Decodable, Encodable, Header};

use crate::Malformed;
use crate::node::{HASH, LIST, LONG_LIST, STRING};

/// The longest encoding of an account.
const MAX_BYTES: usize = 110;

/// The root of a tree without leaves.
pub const EMPTY_ROOT: B256 =
    b256!("56e81f171bcc55a6ff8345e692c0f86e5b48e01b996cadc001622fb5e363b421");

/// The hash of no code.
pub const EMPTY_CODE: B256 =
    b256!("c5d2460186f7233c927e7db2dcc703c0e500b653ca82273b7bfad8045d85a470");

/// A leaf of the account tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    /// How many transactions it has sent.
    pub nonce: u64,
    /// What it owns.
    pub balance: U256,
    /// The root of its storage tree.
    pub storage_root: B256,
    /// The hash of its code.
    pub code_hash: B256,
}

impl Default for Account {
    fn default() -> Self {
        Self { nonce: 0, balance: U256::ZERO, storage_root: EMPTY_ROOT, code_hash: EMPTY_CODE }
    }
}

impl Account {
    /// Decodes the slim encoding, and refuses any other spelling of the same account.
    pub fn from_slim(mut slim: &[u8]) -> Result<Self, Malformed> {
        let mut fields = Header::decode_bytes(&mut slim, true)?;
        let account = Self {
            nonce: u64::decode(&mut fields)?,
            balance: U256::decode(&mut fields)?,
            storage_root: hash_or(&mut fields, EMPTY_ROOT)?,
            code_hash: hash_or(&mut fields, EMPTY_CODE)?,
        };
        if fields.is_empty() && slim.is_empty() { Ok(account) } else { Err(Malformed) }
    }

    /// Whether [`Self::from_slim`] would succeed. It is asked of every account that a peer sends,
    /// and decodes no number.
    #[inline]
    pub(crate) fn is_slim(slim: &[u8]) -> bool {
        let fields = match slim {
            [header @ LIST..LONG_LIST, rest @ ..] if rest.len() == (header - LIST).into() => rest,
            [LONG_LIST, len @ 56..=255, rest @ ..] if rest.len() == (*len).into() => rest,
            _ => return false,
        };
        let rest = skip_number(fields, size_of::<u64>())
            .and_then(|rest| skip_number(rest, U256::BYTES))
            .and_then(|rest| skip_hash(rest, &EMPTY_ROOT))
            .and_then(|rest| skip_hash(rest, &EMPTY_CODE));
        rest.is_some_and(<[u8]>::is_empty)
    }

    /// Replaces what is in `out` by a well-formed slim account with another storage root.
    pub fn with_storage_root(slim: &[u8], storage_root: &B256, out: &mut Vec<u8>) {
        let Fields { numbers, code_hash, .. } = Fields::of(slim);
        let root: &[u8] = if *storage_root == EMPTY_ROOT { &[] } else { &storage_root.0 };
        let code: &[u8] = if *code_hash == EMPTY_CODE.0 { &[] } else { code_hash };
        out.clear();
        Header { list: true, payload_length: numbers.len() + 2 + root.len() + code.len() }
            .encode(out);
        out.extend_from_slice(numbers);
        for hash in [root, code] {
            out.push(STRING + hash.len() as u8);
            out.extend_from_slice(hash);
        }
    }

    /// Decodes the full encoding, as found in a leaf node.
    pub fn from_full(mut full: &[u8]) -> Result<Self, Malformed> {
        let mut fields = Header::decode_bytes(&mut full, true)?;
        let account = Self {
            nonce: u64::decode(&mut fields)?,
            balance: U256::decode(&mut fields)?,
            storage_root: B256::decode(&mut fields)?,
            code_hash: B256::decode(&mut fields)?,
        };
        if fields.is_empty() && full.is_empty() { Ok(account) } else { Err(Malformed) }
    }

    /// The slim encoding.
    pub fn slim(&self) -> Vec<u8> {
        let root: &[u8] = if self.storage_root == EMPTY_ROOT { &[] } else { &self.storage_root.0 };
        let code: &[u8] = if self.code_hash == EMPTY_CODE { &[] } else { &self.code_hash.0 };
        let mut out = Vec::with_capacity(MAX_BYTES);
        let fields: [&dyn Encodable; 4] = [&self.nonce, &self.balance, &root, &code];
        alloy_rlp::encode_list::<_, dyn Encodable>(&fields, &mut out);
        out
    }

    /// Whether a well-formed slim account has a storage root. Most are too short for one.
    #[inline]
    pub fn has_storage(slim: &[u8]) -> bool {
        slim.len() > size_of::<B256>() && Self::links(slim).0 != EMPTY_ROOT
    }

    /// The storage root and code hash of a well-formed slim account, without decoding the rest.
    #[inline]
    pub fn links(slim: &[u8]) -> (B256, B256) {
        let fields = Fields::of(slim);
        (B256::from(*fields.storage_root), B256::from(*fields.code_hash))
    }
}

#[inline]
fn hash_or(fields: &mut &[u8], empty: B256) -> Result<B256, Malformed> {
    match Header::decode_bytes(fields, false)? {
        [] => Ok(empty),
        hash => B256::try_from(hash).ok().filter(|hash| *hash != empty).ok_or(Malformed),
    }
}

/// What follows the shortest encoding of a number of up to `max_bytes`, if `rlp` starts with one.
#[inline]
fn skip_number(rlp: &[u8], max_bytes: usize) -> Option<&[u8]> {
    let [first, second, ..] = *rlp else { return None };
    let len = usize::from(first.saturating_sub(STRING));
    let least = [0, STRING, 1][len.min(2)];
    let is_shortest = (first != 0) & (len <= max_bytes) & (second >= least);
    if is_shortest { rlp.get(1 + len..) } else { None }
}

/// What follows a hash other than `empty`, or the empty string that stands for that.
#[inline]
fn skip_hash<'a>(rlp: &'a [u8], empty: &B256) -> Option<&'a [u8]> {
    match rlp {
        [STRING, rest @ ..] => Some(rest),
        [HASH, rest @ ..] => {
            rest.split_first_chunk().filter(|(hash, _)| **hash != empty.0).map(|(_, rest)| rest)
        }
        _ => None,
    }
}

/// A well-formed slim account, cut where the full encoding differs from it.
pub(crate) struct Fields<'a> {
    /// The encoded nonce and balance.
    pub numbers: &'a [u8],
    pub storage_root: &'a [u8; 32],
    pub code_hash: &'a [u8; 32],
}

impl<'a> Fields<'a> {
    #[inline(always)]
    pub(crate) fn of(slim: &'a [u8]) -> Self {
        // No field is longer than 33 bytes, so its first byte gives its length.
        let field_len = |first: u8| 1 + usize::from(first.saturating_sub(STRING));
        let fields = &slim[if slim[0] < LONG_LIST { 1 } else { 2 }..];
        let nonce_len = field_len(fields[0]);
        let (numbers, hashes) = fields.split_at(nonce_len + field_len(fields[nonce_len]));
        let (root, code) = hashes.split_at(field_len(hashes[0]));
        Self {
            numbers,
            storage_root: root.last_chunk().unwrap_or(&EMPTY_ROOT.0),
            code_hash: code.last_chunk().unwrap_or(&EMPTY_CODE.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_can_be_given_another_storage_root_with_or_without_code() {
        let hash = B256::repeat_byte(1);
        for (storage_root, code_hash) in [(EMPTY_ROOT, hash), (hash, hash), (hash, EMPTY_CODE)] {
            let old =
                Account { storage_root: B256::repeat_byte(2), code_hash, ..Account::default() };
            let mut new = Vec::new();
            Account::with_storage_root(&old.slim(), &storage_root, &mut new);
            assert_eq!(new, Account { storage_root, ..old }.slim());
            assert_eq!(Account::has_storage(&new), storage_root != EMPTY_ROOT);
        }
    }

    #[test]
    fn the_quick_check_agrees_with_decoding_whichever_byte_is_changed() {
        let (storage_root, code_hash) = (B256::repeat_byte(1), B256::repeat_byte(2));
        let largest = Account { nonce: u64::MAX, balance: U256::MAX, storage_root, code_hash };
        let small = Account { nonce: 1, balance: U256::from(0x80), ..Account::default() };
        for slim in [Account::default().slim(), small.slim(), largest.slim()] {
            for (at, byte) in (0..slim.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
                let (mut changed, mut longer) = (slim.clone(), slim.clone());
                changed[at] = byte;
                longer.insert(at + 1, byte);
                longer[at] = longer[at].wrapping_add(1);
                longer[usize::from(slim[0] >= LONG_LIST)] += u8::from(at > 1);
                for slim in [changed, longer] {
                    assert_eq!(
                        Account::is_slim(&slim),
                        Account::from_slim(&slim).is_ok(),
                        "{slim:x?}"
                    );
                }
            }
        }
    }
}
