//! Pages of accounts and of slots, as a go-ethereum without preimages gives them: by hashed key.

use alloy_primitives::{Address, B256, U256, address, hex, keccak256};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Tree};
use serde_json::{Map, Value, json};

use super::error::Error;
use super::params::{BlockId, Params};
use super::reads::named_code;
use super::source::StateSource;

/// go-ethereum's largest page.
const MAX_ACCOUNTS: usize = 256;

/// As many as one `eth_getProof` has.
const MAX_SLOTS: usize = 1_024;

/// A page of several accounts has no more code than this.
const MAX_CODE_BYTES: usize = 1 << 20;

/// The contracts of EIP-4788 and EIP-2935, which a block writes to before its first transaction.
const WRITTEN_FIRST: [Address; 2] = [
    address!("000F3df6D732807Ef1319fB7B8bB8522d0Beac02"),
    address!("0000F90827F1C53a10cb7A02335B175320002935"),
];

pub(super) fn accounts(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    let block = params.block()?;
    let start = B256::left_padding_from(&params.short_bytes("start", size_of::<B256>())?);
    let count = match params.plain::<i64>("the count of accounts must be a number")? {
        count @ 1.. => MAX_ACCOUNTS.min(count as usize),
        _ => MAX_ACCOUNTS,
    };
    let has_code = !params.flag("nocode")?;
    if !params.flag("nostorage")? || !params.flag("incompletes")? {
        return Err(Error::Params(
            "nostorage and incompletes must be true: a node has only the hashes of addresses and \
             slots. debug_storageRangeAt gives an account's slots"
                .into(),
        ));
    }
    let (header, view) = source.open(block)?;
    let mut found = Vec::new();
    view.cursor().scan(Tree::Accounts, &start, |key, slim| {
        found.push((*key, Account::from_slim(slim)));
        found.len() <= count
    })?;

    let mut page = json!({ "root": hex::encode(header.root) });
    let mut accounts = Map::new();
    let mut code_bytes = 0;
    for (key, account) in found {
        let account = account.map_err(larkspur_store::Error::from)?;
        let mut json = json!({
            "key": key,
            "balance": account.balance.to_string(),
            "nonce": account.nonce,
            "root": account.storage_root,
            "codeHash": account.code_hash,
        });
        if has_code && account.code_hash != EMPTY_CODE && accounts.len() < count {
            let code = named_code(&source.reader()?, &account.code_hash)?;
            code_bytes += code.len();
            json["code"] = json!(code);
        }
        if accounts.len() == count || (code_bytes > MAX_CODE_BYTES && !accounts.is_empty()) {
            page["next"] = json!(key);
            break;
        }
        accounts.insert(format!("pre({key})"), json);
    }
    page["accounts"] = accounts.into();
    Ok(page)
}

pub(super) fn slots(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    const INDEX_RULE: &str = "no transaction is executed here, so the index must be 0, for the state \
                              before the block, or null, for the state after it";
    let block = params.block()?;
    let index: Option<u64> = params.plain(INDEX_RULE)?;
    let account = params.account_key()?;
    let start = B256::right_padding_from(&params.short_bytes("start", size_of::<B256>())?);
    let count = MAX_SLOTS.min(params.plain("the count of slots must be a number")?);
    let (header, after) = source.open(block)?;
    let view = match index {
        None => after,
        Some(0)
            if header.is_from_root_source() && WRITTEN_FIRST.map(keccak256).contains(&account) =>
        {
            let rule = "a block writes to this contract before its first transaction, so the index must be null";
            return Err(Error::Params(rule.into()));
        }
        Some(0) => source.open(BlockId::parent_of(&header))?.1,
        Some(_) => return Err(Error::Params(INDEX_RULE.into())),
    };
    if view.account(&account)?.is_none_or(|account| account.storage_root == EMPTY_ROOT) {
        return Ok(json!({ "storage": null, "nextKey": null }));
    }
    let mut storage = Map::new();
    let mut next = None;
    view.cursor().scan(Tree::Storage(account), &start, |key, value| {
        if storage.len() == count {
            next = Some(*key);
            return false;
        }
        let value = B256::from(U256::from_be_slice(value));
        storage.insert(key.to_string(), json!({ "key": null, "value": value }));
        true
    })?;
    Ok(json!({ "storage": storage, "nextKey": next }))
}
