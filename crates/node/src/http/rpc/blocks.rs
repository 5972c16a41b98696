//! Blocks, as Ethereum's clients expect to see them.
//!
//! A block from a root source is returned as the source gave it. A block of Larkspur's own has no
//! transactions, so it is shown as an empty Ethereum block with our number, hash, parent, time and
//! state root. Clients refuse a block that lacks any of the other fields.

use std::sync::Arc;

use alloy_primitives::{Address, B64, B256, Bloom, U64, b256};
use larkspur_chain::TrustedHeader;
use larkspur_store::Error::Damaged;
use larkspur_trie::EMPTY_ROOT;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::answer::Answer;
use super::error::Error;
use super::object::Object;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::head_log::BODY_FIELDS;
use crate::source_client::{Outline, SourceChain, SourceError};

const BY_HASH: &str = "eth_getBlockByHash";

/// No block is executed here, but estimates and forks take this as their limit. It is mainnet's at Osaka.
const GAS_LIMIT: u64 = 60_000_000;

/// The keccak256 of an empty RLP list.
const NO_UNCLES: B256 = b256!("1dcc4de8dec75d7aab85b567b6ccd41ad312451b948a7413f0a142fd40d49347");

/// The SHA-256 of no bytes, which EIP-7685 gives a block without requests.
const NO_REQUESTS: B256 = b256!("e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");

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
            return Ok(Answer::passed_on(move || match block.outline()? {
                Some(outline) => fetch(&block.chain, &outline, full_transactions).map(Some),
                None => Ok(None),
            }));
        }
    };
    let mut block = block_json(&header)?;
    if full_transactions && !transaction_hashes(&block).is_empty() {
        let saved = source.extras().map_or(&[][..], |extras| &extras.transactions);
        let outline = outline(&header)?;
        let places = saved.iter().map(|it| Placed::deserialize(it).ok()).collect();
        if !are_transactions_of(places, &outline) {
            let root_source = source.root_source().ok_or(Error::NoTransactions(header.number))?;
            // Only the hashes of a block's transactions are stored.
            return Ok(Answer::passed_on(move || {
                let whole = fetch(&root_source.through(&header), &outline, true)?;
                let mut block = Object::deserialize(block).expect("any value can be text");
                block.set("transactions", &whole.get::<&RawValue>("transactions"));
                Ok(block)
            }));
        }
        block.insert("transactions".into(), saved.into());
    }
    Ok(Value::from(block).into())
}

fn are_transactions_of(given: Option<Vec<Placed>>, block: &Outline) -> bool {
    let given = given.unwrap_or_default();
    given.len() == block.transactions.len()
        && given.iter().zip(&block.transactions).all(|(it, hash)| it.is(*hash, block))
}

/// As much of a transaction as places it in the chain.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Placed {
    hash: B256,
    block_hash: Option<B256>,
}

impl Placed {
    /// Whether it is the transaction `hash` of `block`. After a reorganisation, another block may list the same.
    pub(super) fn is(&self, hash: B256, block: &Outline) -> bool {
        self.hash == hash && self.block_hash.is_none_or(|it| it == block.hash)
    }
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
    // A filter names these too.
    let mut passed = source.passed(&source.open(BlockId::Latest)?.0).into_iter();
    if let Some(block) = passed.find(|it| !it.is_skipped && id.names(&it.header)) {
        return Ok(Found::Held(block.header));
    }
    let null = Found::Nowhere(Answer::NotYet { block: id, newest });
    let not_held = Error::NotHeld { block: id, oldest: oldest_held, newest };
    match (id, source.root_source()) {
        (BlockId::Number(number), _) if number > newest => Ok(null),
        // A block that was given above the newest would be null by its number.
        (BlockId::Exact(number, _), _) if number > newest => Err(not_held),
        (BlockId::Safe | BlockId::Finalized, _) => Err(not_held),
        (BlockId::Hash(_), None) => Ok(null),
        (BlockId::Hash(_), _) if source.is_arriving(id, newest) => Ok(null),
        (_, Some(root_source)) => {
            let chain = root_source.through(&source.open(BlockId::Latest)?.0);
            Ok(Found::AtSource(Box::new(UnheldBlock { chain, id })))
        }
        (_, None) => Err(not_held),
    }
}

/// A block that is not held. A receipt that was passed on can name any block of the chain, and null
/// would say that there is no such block.
pub(super) struct UnheldBlock {
    pub chain: SourceChain,
    id: BlockId,
}

impl UnheldBlock {
    /// There is none for a hash that is unknown, is of a branch that the chain has left, or has not come yet.
    pub(super) fn outline(&self) -> Result<Option<Arc<Outline>>, SourceError> {
        let chain = &self.chain;
        let number = match self.id {
            BlockId::Hash(hash) => return chain.find(hash),
            BlockId::Number(number) | BlockId::Exact(number, _) => number,
            BlockId::Latest | BlockId::Safe | BlockId::Finalized => chain.head.number,
        };
        let block = chain.source.outline(chain.hash_at(number)?)?;
        block.ok_or(SourceError::Lacks(number)).map(Some)
    }
}

/// All that the root source has of one of our blocks.
fn fetch(
    chain: &SourceChain,
    outline: &Outline,
    full_transactions: bool,
) -> Result<Object, SourceError> {
    let params = json!([outline.hash, full_transactions]);
    chain.ask(BY_HASH, params, |block: Option<Object>| {
        let block = block.ok_or(SourceError::Lacks(outline.number()))?;
        let is_whole = if full_transactions {
            are_transactions_of(block.get("transactions"), outline)
        } else {
            block.get::<Vec<IgnoredAny>>("transactions").unwrap_or_default().len()
                == outline.transactions.len()
        };
        if !is_whole || (block.has("hash") && block.get("hash") != Some(outline.hash)) {
            return Err(SourceError::Incomplete(outline.number()));
        }
        Ok(block)
    })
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

pub(super) fn outline(header: &TrustedHeader) -> Result<Outline, Error> {
    let outline = serde_json::from_value(block_json(header)?.into());
    Ok(outline.map_err(|_| SourceError::Malformed(BY_HASH))?)
}

fn transaction_hashes(block: &Map<String, Value>) -> &[Value] {
    block.get("transactions").and_then(Value::as_array).map_or(&[], Vec::as_slice)
}

fn block_json(header: &TrustedHeader) -> Result<Map<String, Value>, Error> {
    let block = match header.source_json() {
        Some(json) => serde_json::from_slice(&json),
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
