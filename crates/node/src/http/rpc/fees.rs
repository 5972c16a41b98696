//! The fees that wallets, and forks on their behalf, ask for before they send a transaction.
//!
//! A network of Larkspur's own has no transactions, and all its fees are zero. For an Ethereum chain the gateway proves
//! the history, and the two suggested prices are the root source's advice. A pinned state has the history that was saved
//! of its own block. Without a source it gives an error for the rest.

use std::iter;

use alloy_primitives::{U64, U256};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::SourceError;
use larkspur_gateway::answers::{AnswerError, Chain};
use serde::Deserialize;
use serde_json::{Value, json};

use super::answer::Answer;
use super::blocks::block_json;
use super::error::Error;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::http::listener::AnswerSize;

/// What go-ethereum allows in one `eth_feeHistory`.
const MAX_BLOCKS: usize = 1_024;
const MAX_PERCENTILES: usize = 100;

/// A field that the root source left out or gave as null, as for a chain without EIP-1559, counts as
/// zero.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Fees {
    number: U64,
    base_fee_per_gas: Option<U256>,
    gas_used: Option<U256>,
    gas_limit: Option<U256>,
}

impl Fees {
    fn of(header: &TrustedHeader) -> Result<Self, Error> {
        let fees = Self::deserialize(Value::from(block_json(header)?));
        Ok(fees.map_err(|_| SourceError::Malformed("eth_getBlockByNumber"))?)
    }

    fn base_fee(&self) -> U256 {
        self.base_fee_per_gas.unwrap_or_default()
    }

    fn gas_used_ratio(&self) -> f64 {
        self.gas_used.map_or(0.0, f64::from) / self.gas_limit.map_or(0.0, f64::from).max(1.0)
    }
}

pub(super) fn gas_price(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let base_fee = Fees::of(&source.open(BlockId::Latest)?.0)?.base_fee();
    suggest("eth_gasPrice", source, params, base_fee)
}

pub(super) fn tip(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    suggest("eth_maxPriorityFeePerGas", source, params, U256::ZERO)
}

/// The root source's answer to `method`, or the `least` fee of the newest block if there is no source.
fn suggest(
    method: &'static str,
    source: &dyn StateSource,
    params: &Params,
    least: U256,
) -> Result<Answer, Error> {
    let (head, _) = source.open(BlockId::Latest)?;
    if !source.gateway().has_source() {
        if head.is_from_root_source() {
            return Err(Error::UnknownFees);
        }
        return Ok(json!(least).into());
    }
    // A base fee falls by at most an eighth in a block, and the source may be a few blocks ahead of us.
    // A pinned block can be of any age.
    let lowest = if source.is_pinned() { U256::ZERO } else { least / U256::from(2) };
    let judge = move |fee: U256| {
        if fee < lowest {
            return Err(AnswerError::Contradicts("the price of gas"));
        }
        Ok(json!(fee).to_string())
    };
    source.gateway().answer(head, params.client, AnswerSize::Small, move |chain| {
        chain.advice(method, json!([]), judge)
    })
}

/// The fees of up to `count` blocks that end at the one named: fewer, if older ones are not held.
pub(super) fn history(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let count: U64 = params.plain("the count of blocks must be a number")?;
    let header = source.open(params.block()?)?.0;
    let percentiles = params.numbers("the percentiles", MAX_PERCENTILES)?;

    let headers = iter::successors(Some(header.clone()), |child| source.parent_of(child));
    let mut headers = Vec::from_iter(headers.take(count.saturating_to::<usize>().min(MAX_BLOCKS)));
    headers.reverse();
    let blocks = headers.iter().map(Fees::of).collect::<Result<Vec<_>, _>>()?;
    let needs_more = |newest: &Fees| newest.base_fee_per_gas.is_some() || !percentiles.is_empty();
    if header.is_from_root_source() && blocks.last().is_some_and(needs_more) {
        if let Some(saved) = saved_history(source, &header, &percentiles) {
            return Ok(saved.into());
        }
        if !source.gateway().has_source() {
            return Err(Error::UnknownFees);
        }
        if !percentiles.is_sorted() || percentiles.iter().any(|it| !(0.0..=100.0).contains(it)) {
            return Err(Error::Params("the percentiles must rise, from 0 to 100".into()));
        }
        let hashes = Vec::from_iter(headers.iter().map(TrustedHeader::hash));
        let size = if percentiles.is_empty() { AnswerSize::Small } else { AnswerSize::Large };
        let prove = move |chain: &Chain| chain.fee_history(&hashes, &percentiles);
        return source.gateway().answer(header, params.client, size, prove);
    }
    let base_fees = blocks.iter().chain(blocks.last()).map(Fees::base_fee);
    Ok(json!({
        "oldestBlock": blocks.first().map_or(U64::ZERO, |block| block.number),
        "baseFeePerGas": base_fees.collect::<Vec<_>>(),
        "gasUsedRatio": blocks.iter().map(Fees::gas_used_ratio).collect::<Vec<_>>(),
        "reward": vec![vec![U64::ZERO; percentiles.len()]; blocks.len()],
    })
    .into())
}

/// What the node gave for `header` when a backup was made at it.
fn saved_history(
    source: &dyn StateSource,
    header: &TrustedHeader,
    percentiles: &[f64],
) -> Option<Value> {
    let fees = source.extras()?.fees.as_ref()?;
    let counts = fees.is_checked || source.gateway().trusts_source();
    if counts && fees.block == header.hash() { fees.history_at(percentiles) } else { None }
}
