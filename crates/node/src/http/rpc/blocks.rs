//! Blocks, as Ethereum's clients expect to see them.
//!
//! A block of an Ethereum chain is proved by the gateway. A block of Larkspur's own has no
//! transactions, so it is shown as an empty Ethereum block with our number, hash, parent, time and
//! state root. Clients refuse a block that lacks any of the other fields.

use alloy_primitives::{Address, B64, B256, Bloom, U64, b256};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::answers::{self, AnswerError, BlockRef, Chain};
use larkspur_store::Error::Damaged;
use larkspur_trie::EMPTY_ROOT;
use serde_json::{Map, Value, json};

use super::answer::Answer;
use super::error::Error;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::head_log::BODY_FIELDS;
use crate::http::listener::AnswerSize;

/// The fields for which a root source's head is trusted, even if it cannot be hashed.
const FOLLOWED_FIELDS: [&str; 5] = ["number", "hash", "parentHash", "stateRoot", "timestamp"];

/// The header log has no index of hashes, so a search for one reads each header on its way. An Ethereum chain's state
/// has as many hashes (EIP-2935).
const SEARCHED_BLOCKS: u64 = 8_191;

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

/// A block, or `null` for one that is not on our chain.
fn block(source: &dyn StateSource, id: BlockId, params: &mut Params) -> Result<Answer, Error> {
    let is_full = params.flag("the second parameter")?;
    let found = find(source, id)?;
    let gateway = source.gateway();
    if let Found::Held(header) = &found
        && !is_full
        && gateway.trusts_source()
        && !gateway.has_source()
    {
        return Ok(Value::from(block_json(header)?).into());
    }
    let prove = move |chain: &Chain, block| chain.block(block, is_full);
    found.answer(source, params, AnswerSize::Small, empty_block, prove)
}

/// Where a block is to be had.
pub(super) enum Found {
    /// The node has its header, whether or not it holds its state.
    Held(TrustedHeader),
    /// Only the root source has this block. The header is our newest.
    AtSource(TrustedHeader, BlockRef),
    /// It has not come, or is unknown. This is the answer to anything that is asked of it.
    Nowhere(Answer),
}

impl Found {
    /// What is `of_own` block of Larkspur's, or what the gateway can `prove` of an Ethereum block.
    pub(super) fn answer(
        self,
        source: &dyn StateSource,
        params: &Params,
        size: AnswerSize,
        of_own: fn(&TrustedHeader) -> Value,
        prove: impl Fn(&Chain, BlockRef) -> Result<String, AnswerError> + Send + 'static,
    ) -> Result<Answer, Error> {
        let (block, head) = match self {
            Self::Nowhere(null) => return Ok(null),
            Self::Held(header) if header.source_json().is_none() => {
                return Ok(of_own(&header).into());
            }
            Self::Held(header) => (BlockRef::Number(header.number), header),
            Self::AtSource(head, block) => (block, head),
        };
        let is_pinned = source.is_pinned();
        source.gateway().answer(head, params.client, size, move |chain| match prove(chain, block) {
            Err(AnswerError::NotReached(_)) if is_pinned => Ok("null".into()),
            answer => answer,
        })
    }
}

pub(super) fn find(source: &dyn StateSource, id: BlockId) -> Result<Found, Error> {
    let (oldest_held, newest) = match source.open(id) {
        Err(Error::NotHeld { oldest, newest, .. }) => (oldest, newest),
        opened => return Ok(Found::Held(opened?.0)),
    };
    let (head, _) = source.open(BlockId::Latest)?;
    let is_old = matches!(id, BlockId::Number(number) if number < source.window_start());
    let lowest = if is_old { head.clone() } else { search(source, &head, id) };
    if id.names(&lowest) {
        return Ok(Found::Held(lowest));
    }
    let null = Found::Nowhere(Answer::NotYet { block: id, newest });
    let not_held = Error::NotHeld { block: id, oldest: oldest_held, newest };
    let has_source = source.gateway().has_source();
    match id {
        BlockId::Number(number) if number > newest => Ok(null),
        BlockId::Hash(hash) if !head.is_from_root_source() => {
            let has_whole_window = lowest.number.saturating_sub(1) <= source.window_start();
            let is_next = lowest.parent_ref().is_some_and(|parent| parent.hash == hash);
            if has_whole_window && !is_next { Ok(null) } else { Err(not_held) }
        }
        BlockId::Hash(hash) if has_source => Ok(Found::AtSource(head, BlockRef::Hash(hash))),
        // A block that was given above the newest would be null by its number.
        BlockId::Number(number) | BlockId::Exact(number, _) if has_source && number <= newest => {
            Ok(Found::AtSource(head, BlockRef::Number(number)))
        }
        _ => Err(not_held),
    }
}

/// Goes down from `head` by parent hashes, and returns the header of block `id`, or else the last one on the way.
fn search(source: &dyn StateSource, head: &TrustedHeader, id: BlockId) -> TrustedHeader {
    let end = match id {
        BlockId::Number(number) | BlockId::Exact(number, _) => number,
        BlockId::Hash(_) => head.number.saturating_sub(SEARCHED_BLOCKS).min(source.window_start()),
        BlockId::Latest | BlockId::Safe | BlockId::Finalized => head.number,
    };
    let mut lowest = head.clone();
    while let Some(parent) = lowest.parent_ref().filter(|parent| parent.number >= end) {
        let headers = source.headers_down_from(parent);
        let Some(next) = headers.iter().find(|it| id.names(it)).or(headers.last()) else { break };
        lowest = next.clone();
        if id.names(&lowest) {
            break;
        }
    }
    lowest
}

/// The header alone, as a subscription to `newHeads` gets it.
pub(super) fn header_json(
    source: &dyn StateSource,
    header: &TrustedHeader,
) -> Result<Value, Error> {
    if let Some(hashed) = answers::header_json(header) {
        return Ok(hashed);
    }
    let mut block = block_json(header)?;
    if header.is_from_root_source() && !source.gateway().trusts_source() {
        block.retain(|name, _| FOLLOWED_FIELDS.contains(&name.as_str()));
    }
    block.retain(|name, _| !BODY_FIELDS.contains(&name.as_str()));
    Ok(block.into())
}

/// The header as a call sees it, which is as clients see it.
pub(super) fn ethereum_header(header: &TrustedHeader) -> Result<larkspur_evm::Header, Error> {
    serde_json::from_value(block_json(header)?.into())
        .map_err(|_| Error::UnknownFork(header.number))
}

pub(super) fn block_json(header: &TrustedHeader) -> Result<Map<String, Value>, Error> {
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
        "size": U64::from(alloy_rlp::Encodable::length(&**header)),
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
