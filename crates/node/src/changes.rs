//! A block, written by hand or by a script as a JSON list of changes to accounts.
//!
//! A change names only the fields that it sets. A block has all of an account's fields, so the
//! rest are read from the state that the block is applied to. An empty string or a `null` is
//! refused: it is what a script writes for a variable that was never set.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_store::View;
use larkspur_trie::Leaves;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::quantity::{Quantity, StorageWord};

/// Why a list of changes gives no block.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An account has two changes.
    #[error("account {0} is listed twice")]
    RepeatedAccount(Address),
    /// An account is both deleted and changed.
    #[error("account {0} is deleted, so its change can have no other field")]
    DeletedAndChanged(Address),
    /// The parent state could not be read.
    #[error("cannot read the state")]
    Store(#[from] larkspur_store::Error),
}

/// A list of changes, not yet applied to any state.
#[derive(Deserialize)]
#[serde(transparent)]
pub struct Changes(Vec<Change>);

#[derive(Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Change {
    #[serde(deserialize_with = "crate::address::deserialize")]
    address: Address,
    #[serde(default, deserialize_with = "balance")]
    balance: Option<U256>,
    #[serde(default, deserialize_with = "nonce")]
    nonce: Option<u64>,
    #[serde(default, deserialize_with = "code")]
    code: Option<Bytes>,
    #[serde(default, deserialize_with = "storage")]
    storage: BTreeMap<U256, U256>,
    #[serde(default)]
    clear_storage: bool,
    #[serde(default)]
    delete: bool,
}

fn balance<'de, D: Deserializer<'de>>(json: D) -> Result<Option<U256>, D::Error> {
    Ok(Some(Quantity::deserialize(json)?.0))
}

fn nonce<'de, D: Deserializer<'de>>(json: D) -> Result<Option<u64>, D::Error> {
    Quantity::deserialize(json)?.to_nonce().map(Some).map_err(de::Error::custom)
}

fn code<'de, D: Deserializer<'de>>(json: D) -> Result<Option<Bytes>, D::Error> {
    let text = String::deserialize(json)?;
    if text.is_empty() {
        return Err(de::Error::custom("the code is an empty string; write \"0x\" to remove it"));
    }
    text.parse().map(Some).map_err(|why| de::Error::custom(format!("the code is not hex: {why}")))
}

/// Reads values by slot. serde's own maps would keep the last of two entries for one slot.
fn storage<'de, D: Deserializer<'de>>(json: D) -> Result<BTreeMap<U256, U256>, D::Error> {
    struct Slots;

    impl<'de> Visitor<'de> for Slots {
        type Value = BTreeMap<U256, U256>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("values by slot")
        }

        fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
            let mut slots = BTreeMap::new();
            while let Some((StorageWord(slot), StorageWord(value))) = map.next_entry()? {
                if slots.insert(slot, value).is_some() {
                    return Err(de::Error::custom(format!("slot {slot:#x} is listed twice")));
                }
            }
            Ok(slots)
        }
    }
    json.deserialize_map(Slots)
}

impl Changes {
    /// The block that makes these changes to the state `parent`.
    pub fn to_block(&self, parent: &View) -> Result<Block, Error> {
        let mut accounts = BTreeMap::new();
        let mut codes = BTreeSet::new();
        for change in &self.0 {
            let account = change.applied_to(parent)?;
            if accounts.insert(account.key, account).is_some() {
                return Err(Error::RepeatedAccount(change.address));
            }
            if let Some(code) = &change.code
                && !code.is_empty()
            {
                codes.insert(code.clone());
            }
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
            nonce: self.nonce.unwrap_or(old.nonce),
            balance: self.balance.unwrap_or(old.balance),
            code_hash: self.code.as_ref().map_or(old.code_hash, keccak256),
        };
        Ok(AccountChange { key, wipe: self.clear_storage, state: Some(state), slots: self.slots() })
    }

    /// The slots in the order of their keys. Zero is the empty value, which deletes.
    fn slots(&self) -> Leaves {
        let by_key: BTreeMap<B256, &U256> = self
            .storage
            .iter()
            .map(|(slot, value)| (keccak256(B256::from(*slot)), value))
            .collect();
        let mut slots = Leaves::default();
        for (key, value) in by_key {
            slots.push(key, &value.to_be_bytes_trimmed_vec());
        }
        slots
    }
}
