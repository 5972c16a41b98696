//! Asking for headers, and checking the answers against their hashes.

use alloy_primitives::U64;
use larkspur_chain::TrustedHeader;
use serde_json::{Value, json};

use super::{Answer, BlockRef, Call};
use crate::{SourceError, hashed_header, vouched_header};

pub(super) const BY_NUMBER: &str = "eth_getBlockByNumber";
const BY_HASH: &str = "eth_getBlockByHash";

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
        if !head.is_hashed && ours.is_some_and(|it| it.is_hashed && it.fields == head.fields) {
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
