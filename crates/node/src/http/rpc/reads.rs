//! Reads of the state.
//!
//! Each asks at the moment of the read whether the node is synced, and then takes all that it
//! returns from one immutable view, so that no answer mixes two roots.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, U64, U256, keccak256};
use larkspur_store::Error::Damaged;
use larkspur_store::Reader;
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Tree};
use serde_json::{Value, json};

use super::error::Error;
use super::params::{Params, StorageSlot};
use super::source::StateSource;

pub(super) fn balance(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    Ok(json!(account(source, params)?.balance))
}

pub(super) fn nonce(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    Ok(json!(U64::from(account(source, params)?.nonce)))
}

pub(super) fn code(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    Ok(json!(account_with_code(source, params)?.1))
}

/// What Foundry asks first, to save two calls for each account.
pub(super) fn account_info(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    let (account, code) = account_with_code(source, params)?;
    Ok(json!({ "balance": account.balance, "nonce": U64::from(account.nonce), "code": code }))
}

/// The account as the trie has it, which is how alloy asks for it.
pub(super) fn trie_account(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    Ok(account_json(account(source, params)?))
}

pub(super) fn account_json(account: Account) -> Value {
    json!({
        "balance": account.balance,
        "nonce": U64::from(account.nonce),
        "codeHash": account.code_hash,
        "storageRoot": account.storage_root,
    })
}

/// Slots of several accounts, all at one root.
pub(super) fn storage_values(
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<Value, Error> {
    let (wanted, block) = (params.slots_by_address()?, params.block()?);
    let (_, view) = source.open(block)?;
    let mut values = BTreeMap::new();
    for (address, slots) in wanted {
        let account = keccak256(address);
        let read = |slot| view.slot(&account, &slot_key(slot)).map(B256::from);
        values.insert(address, slots.into_iter().map(read).collect::<Result<Vec<_>, _>>()?);
    }
    Ok(json!(values))
}

pub(super) fn storage(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    let (address, slot, block) = (params.address()?, params.slot()?, params.block()?);
    let value = source.open(block)?.1.slot(&keccak256(address), &slot_key(slot))?;
    Ok(json!(B256::from(value)))
}

/// EIP-1186, spelled as go-ethereum spells it: an account that is absent has hashes of zero.
pub(super) fn proof(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    let (address, slots, block) = (params.address()?, params.slots()?, params.block()?);
    let (key, view) = (keccak256(address), source.open(block)?.1);
    let found = view.account(&key)?;
    let has_storage = found.is_some_and(|account| account.storage_root != EMPTY_ROOT);

    let mut cursor = view.cursor();
    let mut prove = |tree, key| cursor.prove(tree, &[key]);
    let mut storage = Vec::with_capacity(slots.len());
    for slot in slots {
        let (value, proof) = if has_storage {
            (view.slot(&key, &slot_key(slot))?, prove(Tree::Storage(key), slot_key(slot))?)
        } else {
            (U256::ZERO, Vec::new())
        };
        let name = if slot.padded { json!(B256::from(slot.number)) } else { json!(slot.number) };
        storage.push(json!({ "key": name, "value": value, "proof": proof }));
    }
    let absent = Account { storage_root: B256::ZERO, code_hash: B256::ZERO, ..Account::default() };
    let account = found.unwrap_or(absent);
    Ok(json!({
        "address": address,
        "accountProof": prove(Tree::Accounts, key)?,
        "balance": account.balance,
        "nonce": U64::from(account.nonce),
        "codeHash": account.code_hash,
        "storageHash": account.storage_root,
        "storageProof": storage,
    }))
}

/// The account that an address and a block name. In Ethereum an absent one is an empty one.
fn account(source: &dyn StateSource, params: &mut Params) -> Result<Account, Error> {
    let (address, block) = (params.address()?, params.block()?);
    Ok(source.open(block)?.1.account(&keccak256(address))?.unwrap_or_default())
}

/// The same, and its code. Code is kept only while a view names it, so the view outlives its lookup.
fn account_with_code(
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<(Account, Bytes), Error> {
    let (address, block) = (params.address()?, params.block()?);
    let (_, view) = source.open(block)?;
    let account = view.account(&keccak256(address))?.unwrap_or_default();
    let code = named_code(&source.reader()?, &account.code_hash)?;
    drop(view);
    Ok((account, code))
}

/// The code that an account of a view names, which must be there for as long as that view is kept.
pub(super) fn named_code(reader: &Reader, hash: &B256) -> Result<Bytes, Error> {
    if *hash == EMPTY_CODE {
        return Ok(Bytes::new());
    }
    Ok(reader.code(hash)?.ok_or_else(|| Damaged(format!("code {hash} is missing")))?)
}

fn slot_key(slot: StorageSlot) -> B256 {
    keccak256(B256::from(slot.number))
}
