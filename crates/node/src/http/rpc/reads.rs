//! Reads of the state.
//!
//! Each asks at the moment of the read whether the node is synced, and then takes all that it
//! returns from one immutable view, so that no answer mixes two roots.

use alloy_primitives::{B256, Bytes, U64, U256, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_store::Error::Damaged;
use larkspur_store::{Reader, View};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Tree};
use serde_json::{Value, json};

use super::params::{BlockId, Slot};
use super::{Error, Params, Site};
use crate::Reason;

pub(super) fn block_number(site: &Site, _: &mut Params) -> Result<Value, Error> {
    Ok(json!(U64::from(open(site, BlockId::Latest)?.0.number)))
}

pub(super) fn balance(site: &Site, params: &mut Params) -> Result<Value, Error> {
    Ok(json!(account(site, params)?.balance))
}

pub(super) fn nonce(site: &Site, params: &mut Params) -> Result<Value, Error> {
    Ok(json!(U64::from(account(site, params)?.nonce)))
}

pub(super) fn code(site: &Site, params: &mut Params) -> Result<Value, Error> {
    Ok(json!(match account(site, params)?.code_hash {
        EMPTY_CODE => Bytes::new(),
        hash =>
            reader(site)?.code(&hash)?.ok_or_else(|| Damaged(format!("code {hash} is missing")))?,
    }))
}

pub(super) fn storage(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let (address, slot, block) = (params.address()?, params.slot()?, params.block()?);
    let value = open(site, block)?.1.slot(&keccak256(address), &slot_key(slot))?;
    Ok(json!(B256::from(value)))
}

/// EIP-1186, spelled as go-ethereum spells it: an account that is absent has hashes of zero.
pub(super) fn proof(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let (address, slots, block) = (params.address()?, params.slots()?, params.block()?);
    let (key, view) = (keccak256(address), open(site, block)?.1);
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

/// A block's header, or `null` for a number that has not come yet. There is no execution here;
/// the fields of it that clients insist on are empty.
pub(super) fn header(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let block = params.block()?;
    let header = match (open(site, block), block) {
        (Err(Error::NotHeld { newest, .. }), BlockId::Number(number)) if number > newest => {
            return Ok(Value::Null);
        }
        (opened, _) => opened?.0,
    };
    Ok(json!({
        "number": U64::from(header.number),
        "hash": header.hash(),
        "parentHash": header.parent,
        "timestamp": U64::from(header.timestamp_ms / 1_000),
        "stateRoot": header.root,
        "difficulty": "0x0",
        "gasLimit": "0x0",
        "gasUsed": "0x0",
        "extraData": "0x",
        "transactions": [],
        "uncles": [],
    }))
}

/// The account that an address and a block name. In Ethereum an absent one is an empty one.
fn account(site: &Site, params: &mut Params) -> Result<Account, Error> {
    let (address, block) = (params.address()?, params.block()?);
    Ok(open(site, block)?.1.account(&keccak256(address))?.unwrap_or_default())
}

fn slot_key(slot: Slot) -> B256 {
    keccak256(B256::from(slot.number))
}

pub(super) fn reader(site: &Site) -> Result<Reader, Error> {
    site.node.reader().ok_or(Error::Syncing(Reason::Starting))
}

/// The only way to the state: it is closed unless the node is synced and holds the block.
fn open(site: &Site, block: BlockId) -> Result<(TrustedHeader, View), Error> {
    let (latest, view) = site.node.readable().map_err(Error::Syncing)?;
    let named = |header: &TrustedHeader| match block {
        BlockId::Latest => true,
        // A root source can reorganise, and does not say what is final. A signature is final.
        BlockId::Final => header.is_signed(),
        BlockId::Number(number) => header.number == number,
        BlockId::Hash(hash) => header.hash() == hash,
    };
    if named(&latest) {
        return Ok((latest, view));
    }
    let reader = reader(site)?;
    let held = reader.held();
    let (oldest, newest) =
        reader.held_numbers().unwrap_or(latest.number..=latest.number).into_inner();
    held.iter()
        .rfind(|header| named(header))
        .and_then(|header| Some((header.clone(), reader.at(&header.root)?)))
        .ok_or_else(|| Error::NotHeld { block: block.to_string(), oldest, newest })
}
