//! Reads of the state.
//!
//! Each asks at the moment of the read whether the node is synced, and then takes all that it
//! returns from one immutable view, so that no answer mixes two roots.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, U64, U256, hex, keccak256};
use larkspur_store::Error::Damaged;
use larkspur_store::Reader;
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Tree};
use serde_json::{Value, json};

use super::answer::Answer;
use super::error::Error;
use super::hot::Hot;
use super::params::{Params, StorageSlot};
use super::source::StateSource;
use super::transactions;

pub(super) fn balance(hot: &Hot, params: &mut Params) -> Result<Value, Error> {
    Ok(json!(account(hot, params)?.balance))
}

pub(super) fn nonce(hot: &Hot, params: &mut Params) -> Result<Answer, Error> {
    let address = params.address()?;
    let is_pending = params.is_pending();
    let block = params.block()?;
    let account = hot.open(block)?.account(&keccak256(address))?.unwrap_or_default();
    if is_pending {
        return transactions::pending_nonce(&*hot.source, address, account.nonce, params.client);
    }
    Ok(json!(U64::from(account.nonce)).into())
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
pub(super) fn trie_account(hot: &Hot, params: &mut Params) -> Result<Value, Error> {
    Ok(account_json(account(hot, params)?))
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
pub(super) fn storage_values(hot: &Hot, params: &mut Params) -> Result<Value, Error> {
    let wanted = params.slots_by_address()?;
    let block = params.block()?;
    let state = hot.open(block)?;
    let mut values = BTreeMap::new();
    for (address, slots) in wanted {
        let account = keccak256(address);
        let read = |slot| state.slot(&account, &slot_key(slot)).map(B256::from);
        values.insert(address, slots.into_iter().map(read).collect::<Result<Vec<_>, _>>()?);
    }
    Ok(json!(values))
}

pub(super) fn storage(hot: &Hot, params: &mut Params) -> Result<Value, Error> {
    let address = params.address()?;
    let slot = params.slot()?;
    let block = params.block()?;
    let value = hot.open(block)?.slot(&keccak256(address), &slot_key(slot))?;
    Ok(json!(B256::from(value)))
}

/// EIP-1186, spelled as go-ethereum spells it: an account that is absent has hashes of zero.
///
/// It is nearly all hex, and is written as text: serde would copy that twice, and search it for quotes.
pub(super) fn proof(hot: &Hot, params: &mut Params) -> Result<Answer, Error> {
    let address = params.address()?;
    let slots = params.slots()?;
    let block = params.block()?;
    let key = keccak256(address);
    let state = hot.open(block)?;
    let found = state.account(&key)?;
    let mut cursor = state.view.cursor();
    let mut prove =
        |tree, root, key| state.proof(root, key, || Ok(nodes_json(&cursor.prove(tree, &[key])?)));
    let has_storage = found.is_some_and(|account| account.storage_root != EMPTY_ROOT);
    let absent = Account { storage_root: B256::ZERO, code_hash: B256::ZERO, ..Account::default() };
    let Account { nonce, balance, storage_root, code_hash } = found.unwrap_or(absent);

    let mut json = format!(
        r#"{{"address":"{address:#x}","balance":"{balance:#x}","nonce":"{nonce:#x}","codeHash":"{code_hash}","storageHash":"{storage_root}","accountProof":"#
    );
    json += &prove(Tree::Accounts, state.header.root, key)?;
    json += r#","storageProof":["#;
    let mut proven = vec![(U256::ZERO, "[]".into()); slots.len()];
    if has_storage {
        // In the order of their keys, each page is taken back to an old root only once.
        let mut places = Vec::from_iter(slots.iter().map(|slot| slot_key(*slot)).zip(0_usize..));
        places.sort_unstable();
        for (place, index) in places {
            proven[index] =
                (state.slot(&key, &place)?, prove(Tree::Storage(key), storage_root, place)?);
        }
    }
    for (index, (slot, (value, nodes))) in slots.into_iter().zip(proven).enumerate() {
        let name = if slot.padded {
            B256::from(slot.number).to_string()
        } else {
            format!("{:#x}", slot.number)
        };
        if index > 0 {
            json.push(',');
        }
        json += &format!(r#"{{"key":"{name}","value":"{value:#x}","proof":{nodes}}}"#);
    }
    Ok(Answer::Known(json + "]}"))
}

fn nodes_json(nodes: &[Bytes]) -> String {
    let mut json = String::from("[");
    for (index, node) in nodes.iter().enumerate() {
        json.extend([if index > 0 { ",\"0x" } else { "\"0x" }, &hex::encode(node), "\""]);
    }
    json + "]"
}

/// The account that an address and a block name. In Ethereum an absent one is an empty one.
fn account(hot: &Hot, params: &mut Params) -> Result<Account, Error> {
    let address = params.address()?;
    let block = params.block()?;
    Ok(hot.open(block)?.account(&keccak256(address))?.unwrap_or_default())
}

/// The same, and its code. Code is kept only while a view names it, so the view outlives its lookup.
fn account_with_code(
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<(Account, Bytes), Error> {
    let address = params.address()?;
    let block = params.block()?;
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
