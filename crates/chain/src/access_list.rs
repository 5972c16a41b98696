//! Ethereum's block access lists (EIP-7928), read as the changes from one root to the next.
//!
//! A list has every value that each transaction wrote, and all that was only read, under keys that are
//! not hashed. Only the last value of each field and slot is kept, in the order of the trie.

use std::borrow::Cow;

use alloy_eip7928::{AccountChanges, validate_block_access_list};
use alloy_primitives::{B256, Bytes, keccak256};
use alloy_rlp::{Decodable, Header};
use larkspur_trie::Leaves;

use crate::{AccountEdit, AccountPatch, AccountUpdate, BlockChanges, MAX_BLOCK_BYTES};

/// The most accounts and slots that a list may change. Each costs at least 2,000 gas, so this is more than
/// a block of 500 million gas can have. Without it a list could take ten times its size in memory.
pub const MAX_LIST_CHANGES: usize = 1 << 18;

/// What one access list changes.
#[derive(Debug, Default)]
pub struct AccessList {
    /// Ascending by key.
    accounts: Vec<(B256, AccountPatch, Leaves)>,
    codes: Vec<Bytes>,
}

/// Why an access list, or a block of our own chain, cannot be applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBlock {
    /// It is larger than a block may be.
    #[error("it has {0} bytes, and the limit is {MAX_BLOCK_BYTES}")]
    TooLarge(usize),
    /// See [`MAX_LIST_CHANGES`].
    #[error("it changes more than {MAX_LIST_CHANGES} accounts and slots")]
    TooManyChanges,
    /// Its encoding or its order is wrong.
    #[error("it is malformed: {0}")]
    Malformed(String),
}

pub(crate) fn malformed(reason: impl ToString) -> BadBlock {
    BadBlock::Malformed(reason.to_string())
}

impl AccessList {
    /// Decodes a list, one account at a time, and checks its size, order and form.
    pub fn decode(mut input: &[u8]) -> Result<Self, BadBlock> {
        if input.len() > MAX_BLOCK_BYTES {
            return Err(BadBlock::TooLarge(input.len()));
        }
        let mut entries = Header::decode_bytes(&mut input, true).map_err(malformed)?;
        if !input.is_empty() {
            return Err(malformed("bytes follow its end"));
        }
        let mut list = Self::default();
        let mut last_address = None;
        let mut changes = 0;
        while !entries.is_empty() {
            let entry = AccountChanges::decode(&mut entries).map_err(malformed)?;
            // Only the block's body says how many transactions it has.
            validate_block_access_list(std::slice::from_ref(&entry), usize::MAX)
                .map_err(malformed)?;
            if last_address >= Some(entry.address) {
                return Err(malformed("its addresses do not ascend"));
            }
            last_address = Some(entry.address);
            if entry.has_changes() {
                changes += 1 + entry.storage_changes.len();
                if changes > MAX_LIST_CHANGES {
                    return Err(BadBlock::TooManyChanges);
                }
                list.push(&entry);
            }
        }
        list.accounts.sort_unstable_by_key(|(key, ..)| *key);
        Ok(list)
    }

    fn push(&mut self, entry: &AccountChanges) {
        let patch = AccountPatch {
            nonce: entry.nonce_post_state(),
            balance: entry.balance_post_state(),
            code_hash: entry.code_hash_post_state(),
        };
        self.accounts.push((keccak256(entry.address), patch, slots(entry)));
        if let Some(code) = entry.code_post_state().filter(|code| !code.is_empty()) {
            self.codes.push(code.clone());
        }
    }
}

fn slots(entry: &AccountChanges) -> Leaves {
    let hashed =
        entry.storage_post_states().map(|(slot, value)| (keccak256(B256::from(slot)), value));
    let mut hashed = Vec::from_iter(hashed);
    hashed.sort_unstable_by_key(|(key, _)| *key);
    let mut slots = Leaves::default();
    for (key, value) in hashed {
        slots.push(key, &B256::from(value)[32 - value.byte_len()..]);
    }
    slots
}

impl BlockChanges for AccessList {
    fn account_count(&self) -> usize {
        self.accounts.len()
    }

    fn key(&self, at: usize) -> &B256 {
        &self.accounts[at].0
    }

    /// Since EIP-6780 only a contract that is made in the same transaction can be destroyed, so nothing is wiped.
    fn account(&self, at: usize) -> AccountEdit<'_> {
        let (_, patch, slots) = &self.accounts[at];
        AccountEdit {
            update: AccountUpdate::Patch(*patch),
            wipe: false,
            slots: Cow::Borrowed(slots),
        }
    }

    fn codes(&self) -> &[Bytes] {
        &self.codes
    }

    fn check(&self) -> Result<(), BadBlock> {
        Ok(())
    }
}
