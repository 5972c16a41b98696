//! A block as a list of changes to accounts, from a program or as JSON.
//!
//! A change names only the fields that it sets. A block has all of an account's fields, so the
//! rest are read from the state that the block is applied to. In JSON, an empty string or a
//! `null` is refused: it is what a script writes for a variable that was never set.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use alloy_primitives::{Address, B256, Bytes, U256, address, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_trie::Leaves;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::quantity::{Quantity, StorageWord};

/// The account whose slot 0 has the ledger's [commitment](Changes::set_commitment). Its address spells "larkspur", so
/// nobody has its key, and no contract can be made there.
pub const COMMITMENT_ADDRESS: Address = address!("0000000000000000000000006c61726b73707572");

/// Why a list of changes gives no block.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An account has two changes.
    #[error("account {0} is listed twice")]
    RepeatedAccount(Address),
    /// An account is both deleted and changed.
    #[error("account {0} is deleted, so its change can have no other field")]
    DeletedAndChanged(Address),
}

/// A list of changes in any order, with each account once, not yet applied to any state.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(transparent)]
pub struct Changes(pub Vec<Change>);

/// What happens to one account. A field that is left at its default keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Change {
    /// The account, which is made if it is missing.
    #[serde(deserialize_with = "crate::address::deserialize")]
    pub address: Address,
    /// Its new balance.
    #[serde(default, deserialize_with = "balance")]
    pub balance: Option<U256>,
    /// Its new nonce.
    #[serde(default, deserialize_with = "nonce")]
    pub nonce: Option<u64>,
    /// Its new code. Empty code removes the old.
    #[serde(default, deserialize_with = "code")]
    pub code: Option<Bytes>,
    /// New values by slot. Zero deletes a slot.
    #[serde(default, deserialize_with = "storage")]
    pub storage: BTreeMap<U256, U256>,
    /// Whether all its slots are dropped before `storage` is written.
    #[serde(default)]
    pub clear_storage: bool,
    /// Whether it is deleted with its storage. No other field may then be set.
    #[serde(default)]
    pub delete: bool,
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
    /// Has the root commit to 32 bytes of the ledger's own, such as the hash of its consensus block. Call it after
    /// execution, since a transaction may have touched [`COMMITMENT_ADDRESS`].
    pub fn set_commitment(&mut self, commitment: B256) {
        let listed = self.0.iter().position(|change| change.address == COMMITMENT_ADDRESS);
        let balance = listed.and_then(|at| self.0.swap_remove(at).balance);
        self.0.push(Change {
            address: COMMITMENT_ADDRESS,
            balance,
            // An EVM deletes an account that is touched and has no nonce, balance or code.
            nonce: Some(1),
            storage: [(U256::ZERO, commitment.into())].into(),
            ..Change::default()
        });
    }

    /// The block that makes these changes to a state, whose accounts `parent` reads by their keys.
    pub fn to_block<E: From<Error>>(
        &self,
        parent: impl Fn(&B256) -> Result<Option<AccountState>, E>,
    ) -> Result<Block, E> {
        let mut accounts = BTreeMap::new();
        let mut codes = BTreeSet::new();
        for change in &self.0 {
            let account = change.applied_to(&parent)?;
            if accounts.insert(account.key, account).is_some() {
                return Err(Error::RepeatedAccount(change.address).into());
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
    fn applied_to<E: From<Error>>(
        &self,
        parent: impl Fn(&B256) -> Result<Option<AccountState>, E>,
    ) -> Result<AccountChange, E> {
        let key = keccak256(self.address);
        if self.delete {
            if *self != (Self { address: self.address, delete: true, ..Self::default() }) {
                return Err(Error::DeletedAndChanged(self.address).into());
            }
            return Ok(AccountChange { key, ..AccountChange::default() });
        }
        let old = parent(&key)?.unwrap_or(AccountState::EMPTY);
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
