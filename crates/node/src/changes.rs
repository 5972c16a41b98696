//! A block, written by hand or by a script as a JSON list of changes to accounts.
//!
//! A change names only the fields that it sets. A block has all of an account's fields, so the
//! rest are read from the state that the block is applied to.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, Bytes, U64, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_store::View;
use larkspur_trie::Leaves;
use serde::Deserialize;

/// Why a list of changes gives no block.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An account has two changes.
    #[error("account {0} is listed twice")]
    RepeatedAccount(Address),
    /// A slot is set twice, under two spellings of its number.
    #[error("slot {1:#x} of account {0} is listed twice")]
    RepeatedSlot(Address, U256),
    /// An account is both deleted and changed.
    #[error("account {0} is deleted, so its change can have no other field")]
    DeletedAndChanged(Address),
    /// The parent state could not be read.
    #[error(transparent)]
    Store(#[from] larkspur_store::Error),
}

/// A list of changes, not yet applied to any state.
#[derive(Deserialize)]
#[serde(transparent)]
pub struct Changes(Vec<Change>);

#[derive(Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Change {
    address: Address,
    balance: Option<U256>,
    nonce: Option<U64>,
    code: Option<Bytes>,
    #[serde(default)]
    storage: BTreeMap<Slot, U256>,
    #[serde(default)]
    clear_storage: bool,
    #[serde(default)]
    delete: bool,
}

/// A slot's number with its spelling, so that `"1"` and `"0x1"` do not silently become one key.
#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
struct Slot(U256, String);

impl TryFrom<String> for Slot {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self(text.parse().map_err(|_| "a slot must be a number of at most 256 bits")?, text))
    }
}

impl Changes {
    /// The block that makes these changes to the state `parent`.
    pub fn to_block(&self, parent: &View) -> Result<Block, Error> {
        let (mut accounts, mut codes) = (BTreeMap::new(), BTreeSet::new());
        for change in &self.0 {
            let account = change.applied_to(parent)?;
            if accounts.insert(account.key, account).is_some() {
                return Err(Error::RepeatedAccount(change.address));
            }
            codes.extend(change.code.clone().filter(|code| !code.is_empty()));
        }
        Ok(Block { accounts: accounts.into_values().collect(), codes: codes.into_iter().collect() })
    }
}

impl Change {
    fn applied_to(&self, parent: &View) -> Result<AccountChange, Error> {
        let key = keccak256(self.address);
        if self.delete {
            if *self != (Self { address: self.address, delete: true, ..Self::default() }) {
                return Err(Error::DeletedAndChanged(self.address));
            }
            return Ok(AccountChange { key, ..AccountChange::default() });
        }
        let old = parent.account(&key)?.unwrap_or_default();
        let state = AccountState {
            nonce: self.nonce.map_or(old.nonce, |nonce| nonce.to()),
            balance: self.balance.unwrap_or(old.balance),
            code_hash: self.code.as_ref().map_or(old.code_hash, keccak256),
        };
        Ok(AccountChange {
            key,
            wipe: self.clear_storage,
            state: Some(state),
            slots: self.slots()?,
        })
    }

    /// The slots in the order of their keys. Zero is the empty value, which deletes.
    fn slots(&self) -> Result<Leaves, Error> {
        let mut by_key = BTreeMap::new();
        for (Slot(number, _), value) in &self.storage {
            if by_key.insert(keccak256(B256::from(*number)), value).is_some() {
                return Err(Error::RepeatedSlot(self.address, *number));
            }
        }
        let mut slots = Leaves::default();
        for (key, value) in by_key {
            slots.push(key, &value.to_be_bytes_trimmed_vec());
        }
        Ok(slots)
    }
}
