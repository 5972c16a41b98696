//! Asking for headers, and checking the answers against their hashes.

use alloy_primitives::{B256, U64, U256};
use larkspur_chain::TrustedHeader;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Answer, BlockRef, Call};
use crate::{SourceError, hashed_header, vouched_header};

pub(super) const BY_NUMBER: &str = "eth_getBlockByNumber";
pub(super) const BY_HASH: &str = "eth_getBlockByHash";
const CALL: &str = "eth_call";

/// Code that returns the result of `CHAINID`, and reads no state.
const RETURN_CHAIN_ID: &str = "0x4660005260206000f3";

/// A real reorganisation ends in a block that was made after those it replaces.
pub(super) fn is_newer(header: &TrustedHeader, than: &TrustedHeader) -> bool {
    (header.timestamp_ms, header.number) > (than.timestamp_ms, than.number)
}

/// A block that a source has named, and that no child vouches for.
#[derive(Clone)]
pub(super) struct Head {
    pub header: TrustedHeader,
    /// Whether its fields give its hash. They do not on a chain whose headers differ from Ethereum's.
    pub is_hashed: bool,
    fields: Vec<String>,
}

impl Head {
    fn new(header: TrustedHeader, json: &Value) -> Self {
        let fields = json.as_object().into_iter().flat_map(|it| it.keys().cloned()).collect();
        Self { header, is_hashed: hashed_header(json).is_some(), fields }
    }

    pub(super) fn of_store(header: &TrustedHeader) -> Self {
        let json = header.source_json().and_then(|text| serde_json::from_slice(&text).ok());
        Self::new(header.clone(), &json.unwrap_or_default())
    }

    /// The head in the answer to a poll. If `ours` hashes, only a fork that adds a field can keep it from hashing too.
    pub(super) fn named_in(
        mut answers: Vec<Answer>,
        chain_id: u64,
        ours: Option<&Self>,
    ) -> Result<Self, SourceError> {
        let json = answers.pop().unwrap_or(Ok(Value::Null))?;
        let header = vouched_header(&json, chain_id).ok_or(SourceError::Malformed(BY_NUMBER))?;
        let head = Self::new(header, &json);
        let adds_no_field = |ours: &Self| head.fields.iter().all(|it| ours.fields.contains(it));
        if !head.is_hashed && ours.is_some_and(|it| it.is_hashed && adds_no_field(it)) {
            return Err(SourceError::AlteredHeader(head.header.number));
        }
        Ok(head)
    }
}

/// The calls for `block` and for its nearest ancestors, `count` in all. The ancestors can only be asked for by number,
/// and so may turn out to be of another branch.
pub(super) fn calls_down_from(block: BlockRef, count: u64) -> Vec<Call> {
    let numbers = (block.number.saturating_sub(count.max(1) - 1)..block.number).rev();
    let ancestors = numbers.map(|number| (BY_NUMBER, json!([U64::from(number), false])));
    [(BY_HASH, json!([block.hash, false]))].into_iter().chain(ancestors).collect()
}

/// The headers in the answers to those calls. It fails unless the header of `block` is among them.
pub(super) fn headers_in(
    answers: Vec<Answer>,
    block: BlockRef,
    must_hash: bool,
    chain_id: u64,
) -> Result<Vec<TrustedHeader>, SourceError> {
    let check = |answer: Answer| {
        let json = answer?;
        let header = vouched_header(&json, chain_id).ok_or(SourceError::Lacks(block.number))?;
        if must_hash && hashed_header(&json).is_none() {
            return Err(SourceError::AlteredHeader(block.number));
        }
        Ok(header)
    };
    let mut checked = answers.into_iter().map(check);
    let first = checked.next().unwrap_or(Err(SourceError::Lacks(block.number)))?;
    if BlockRef::of(&first) != block {
        return Err(SourceError::Lacks(block.number));
    }
    Ok([first].into_iter().chain(checked.flatten()).collect())
}

/// Whether the source has listed any transaction in this block.
pub(super) fn has_transactions(header: &TrustedHeader) -> bool {
    let json = header.source_json().and_then(|text| serde_json::from_slice::<Value>(&text).ok());
    json.is_some_and(|it| it["transactions"].get(0).is_some())
}

/// The chain for which the transactions in an `answer` for the whole `block` are signed, if it shows that. One answer
/// has both the hash and the chain id, so no other backend can have given either.
pub(super) fn chain_id_in(answer: Answer, block: BlockRef) -> Result<Option<u64>, SourceError> {
    use SourceError::{NoMethod, Refused, TooLarge};
    let json = match answer {
        Err(NoMethod(..) | Refused(..) | TooLarge(_)) => return Ok(None),
        answer => answer?,
    };
    if json["hash"] != json!(block.hash) {
        return Err(SourceError::Lacks(block.number));
    }
    let transactions = json["transactions"].as_array().into_iter().flatten();
    let ids = transactions.filter_map(|it| U64::deserialize(&it["chainId"]).ok());
    // Some clients write 0 for a transaction that is signed for any chain.
    Ok(ids.map(|it| it.to()).find(|id| *id > 0))
}

/// A call that only a backend with the block of this `hash` can run, and whose result is that backend's chain id.
pub(super) fn call_for_chain_id(hash: B256) -> Call {
    (CALL, json!([{ "data": RETURN_CHAIN_ID }, { "blockHash": hash }]))
}

/// The chain id in the `answer` to that call, unless the source runs no such calls.
pub(super) fn called_chain_id(answer: Answer) -> Result<Option<u64>, SourceError> {
    let result = match answer {
        Err(SourceError::NoMethod(..)) => return Ok(None),
        answer => answer?,
    };
    Ok(B256::deserialize(result).ok().map(|word| U256::from_be_bytes(word.0).saturating_to()))
}
