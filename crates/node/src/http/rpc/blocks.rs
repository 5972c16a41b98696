//! Blocks, as Ethereum's clients expect to see them.
//!
//! A block from a root source is returned as the source gave it. A block of Larkspur's own has no
//! transactions, so it is shown as an empty Ethereum block with our number, hash, parent, time and
//! state root. Clients refuse a block that lacks any of the other fields.

use alloy_primitives::{Address, B64, B256, Bloom, U64, b256};
use larkspur_chain::TrustedHeader;
use larkspur_store::Error::Damaged;
use larkspur_trie::EMPTY_ROOT;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::answer::Answer;
use super::error::Error;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::source_client::{SourceClient, SourceError};

const BY_NUMBER: &str = "eth_getBlockByNumber";
const BY_HASH: &str = "eth_getBlockByHash";

/// No block is executed here, but estimates and forks take this as their limit. It is mainnet's at Osaka.
const GAS_LIMIT: u64 = 60_000_000;

/// The keccak256 of an empty RLP list.
const NO_UNCLES: B256 = b256!("1dcc4de8dec75d7aab85b567b6ccd41ad312451b948a7413f0a142fd40d49347");

/// The SHA-256 of no bytes, which EIP-7685 gives a block without requests.
const NO_REQUESTS: B256 = b256!("e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");

/// The fields that a block has and its header, as `newHeads` sends it, has not.
const BODY_FIELDS: [&str; 4] = ["size", "transactions", "uncles", "withdrawals"];

pub(super) fn number(source: &dyn StateSource, _: &mut Params) -> Result<Value, Error> {
    Ok(json!(U64::from(source.open(BlockId::Latest)?.0.number)))
}

pub(super) fn by_number(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    block(source, params.block()?, params)
}

pub(super) fn by_hash(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    block(source, BlockId::Hash(params.hash()?), params)
}

/// A block, or `null` for a number that has not come yet and for a hash that is not known.
fn block(source: &dyn StateSource, id: BlockId, params: &mut Params) -> Result<Answer, Error> {
    let full_transactions = params.flag("the second parameter")?;
    let header = match find(source, id)? {
        Found::Held(header) => header,
        Found::Nowhere(null) => return Ok(null),
        Found::AtSource(block) => {
            return Ok(Answer::passed_on(move || block.fetch(full_transactions)));
        }
    };
    let mut block = block_json(&header)?;
    if full_transactions && !transaction_hashes(&block).is_empty() {
        let saved = source.extras().map_or(&[][..], |extras| &extras.transactions);
        if !are_transactions_of(saved, &block) {
            let root_source = source.root_source().ok_or(Error::NoTransactions(header.number))?;
            let ask = move || with_transactions(&root_source, header.hash(), block);
            return Ok(Answer::passed_on(ask));
        }
        block.insert("transactions".into(), saved.into());
    }
    Ok(Value::from(block).into())
}

/// After a reorganisation, another block may list the very same transactions.
fn are_transactions_of(saved: &[Value], block: &Map<String, Value>) -> bool {
    let names_it =
        |it: &Value| it["blockHash"].is_null() || it.get("blockHash") == block.get("hash");
    saved.iter().map(|it| &it["hash"]).eq(transaction_hashes(block)) && saved.iter().all(names_it)
}

/// Where a block is to be had.
pub(super) enum Found {
    Held(TrustedHeader),
    AtSource(Box<UnheldBlock>),
    /// It has not come, or is unknown. This is the answer to anything that is asked of it.
    Nowhere(Answer),
}

pub(super) fn find(source: &dyn StateSource, id: BlockId) -> Result<Found, Error> {
    let (oldest_held, newest) = match source.open(id) {
        Err(Error::NotHeld { oldest, newest, .. }) => (oldest, newest),
        opened => return Ok(Found::Held(opened?.0)),
    };
    let null = Found::Nowhere(Answer::NotYet { block: id, newest });
    match (id, source.root_source()) {
        (BlockId::Number(number), _) if number > newest => Ok(null),
        (BlockId::Hash(_), None) => Ok(null),
        (BlockId::Hash(_), _) if source.is_arriving(id, newest) => Ok(null),
        (_, Some(root_source)) => {
            Ok(Found::AtSource(Box::new(UnheldBlock { root_source, id, oldest_held })))
        }
        (_, None) => Err(Error::NotHeld { block: id, oldest: oldest_held, newest }),
    }
}

/// A block that is not held. A receipt that was passed on can name any block of the chain, and null
/// would say that there is no such block.
pub(super) struct UnheldBlock {
    pub root_source: SourceClient,
    id: BlockId,
    oldest_held: u64,
}

impl UnheldBlock {
    pub(super) fn fetch(&self, full_transactions: bool) -> Result<Value, SourceError> {
        let Self { root_source, id, oldest_held } = self;
        let name = match *id {
            BlockId::Latest => "latest",
            BlockId::Safe => "safe",
            BlockId::Finalized => "finalized",
            BlockId::Number(number) => return old_block(root_source, number, full_transactions),
            BlockId::Exact(_, hash) => {
                return root_source.call(BY_HASH, json!([hash, full_transactions]));
            }
            BlockId::Hash(hash) => {
                return old_block_by_hash(root_source, hash, full_transactions, *oldest_held);
            }
        };
        root_source.call(BY_NUMBER, json!([name, full_transactions]))
    }
}

/// A block that the chain has reached. A source that lags or has pruned it gives null.
fn old_block(
    root_source: &SourceClient,
    number: u64,
    full_transactions: bool,
) -> Result<Value, SourceError> {
    let block: Option<Map<String, Value>> =
        root_source.call(BY_NUMBER, json!([U64::from(number), full_transactions]))?;
    block.map(Value::from).ok_or(SourceError::Lacks(number))
}

/// A source also gives the blocks of branches that the chain has left. Those are null.
fn old_block_by_hash(
    root_source: &SourceClient,
    hash: B256,
    full_transactions: bool,
    oldest_held: u64,
) -> Result<Value, SourceError> {
    let block: Value = root_source.call(BY_HASH, json!([hash, full_transactions]))?;
    if block.is_null() {
        return Ok(block);
    }
    let number = U64::deserialize(&block["number"]).map_err(|_| SourceError::Malformed(BY_HASH))?;
    // Any newer block that is not held has not come yet, or is on such a branch.
    let is_on_chain = number.to::<u64>() < oldest_held
        && old_block(root_source, number.to(), false)?["hash"] == block["hash"];
    Ok(if is_on_chain { block } else { Value::Null })
}

/// The header alone, as a subscription to `newHeads` gets it.
pub(super) fn header_json(header: &TrustedHeader) -> Result<Value, Error> {
    let mut block = block_json(header)?;
    block.retain(|name, _| !BODY_FIELDS.contains(&name.as_str()));
    Ok(block.into())
}

/// The header as a call sees it, which is as clients see it.
pub(super) fn ethereum_header(header: &TrustedHeader) -> Result<larkspur_evm::Header, Error> {
    serde_json::from_value(block_json(header)?.into())
        .map_err(|_| Error::UnknownFork(header.number))
}

/// Only the hashes of a block's transactions are stored, so the root source is asked for the rest.
fn with_transactions(
    root_source: &SourceClient,
    hash: B256,
    mut block: Map<String, Value>,
) -> Result<Value, SourceError> {
    #[derive(Deserialize)]
    struct Body {
        transactions: Vec<Value>,
    }
    let body: Body = root_source.call(BY_HASH, json!([hash, true]))?;
    block.insert("transactions".into(), body.transactions.into());
    Ok(block.into())
}

/// Whether the block of `header` has the transaction `hash`.
pub(super) fn lists(header: &TrustedHeader, hash: B256) -> Result<bool, Error> {
    let is_it = |listed: &Value| B256::deserialize(listed).is_ok_and(|listed| listed == hash);
    Ok(transaction_hashes(&block_json(header)?).iter().any(is_it))
}

pub(super) fn transaction_count(header: &TrustedHeader) -> Result<usize, Error> {
    Ok(transaction_hashes(&block_json(header)?).len())
}

fn transaction_hashes(block: &Map<String, Value>) -> &[Value] {
    block.get("transactions").and_then(Value::as_array).map_or(&[], Vec::as_slice)
}

fn block_json(header: &TrustedHeader) -> Result<Map<String, Value>, Error> {
    let block = match header.source_json() {
        Some(json) => serde_json::from_slice(json),
        None => serde_json::from_value(empty_block(header)),
    };
    Ok(block.map_err(|why| Damaged(format!("the JSON of block {}: {why}", header.number)))?)
}

fn empty_block(header: &TrustedHeader) -> Value {
    json!({
        "number": U64::from(header.number),
        "hash": header.hash(),
        "parentHash": header.parent,
        "timestamp": U64::from(header.timestamp_ms / 1_000),
        "stateRoot": header.root,
        "size": U64::from(alloy_rlp::Encodable::length(header.signed())),
        "gasLimit": U64::from(GAS_LIMIT),

        "baseFeePerGas": U64::ZERO,
        "blobGasUsed": U64::ZERO,
        "difficulty": U64::ZERO,
        "excessBlobGas": U64::ZERO,
        "extraData": "0x",
        "gasUsed": U64::ZERO,
        "logsBloom": Bloom::ZERO,
        "miner": Address::ZERO,
        "mixHash": B256::ZERO,
        "nonce": B64::ZERO,
        "parentBeaconBlockRoot": B256::ZERO,
        "receiptsRoot": EMPTY_ROOT,
        "requestsHash": NO_REQUESTS,
        "sha3Uncles": NO_UNCLES,
        "transactions": [],
        "transactionsRoot": EMPTY_ROOT,
        "uncles": [],
        "withdrawals": [],
        "withdrawalsRoot": EMPTY_ROOT,
    })
}
