//! The fees that wallets, and forks on their behalf, ask for before they send a transaction.
//!
//! A network of Larkspur's own has no transactions, and all its fees are zero. Under a root source the
//! headers give neither tips nor the next base fee, so the source is asked for advice. A pinned state has
//! what was saved of its own block. Without a source it gives an error for the rest.

use std::iter;

use alloy_primitives::{U64, U256};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::SourceError;
use larkspur_gateway::answers::AnswerError;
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

/// Some clients work out the share of gas used in single precision.
const RATIO_ROUNDING: f64 = 1e-6;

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

/// The parts of the source's `eth_feeHistory` that headers show too.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct History {
    oldest_block: Option<U64>,
    base_fee_per_gas: Option<Vec<U256>>,
    gas_used_ratio: Option<Vec<f64>>,
}

/// The source's `answer`, unless it ends before the last of `blocks`, or differs from them. It may begin later.
fn judge_history(answer: Value, blocks: &[Fees]) -> Result<String, AnswerError> {
    let history = History::deserialize(&answer).ok().filter(|_| answer.is_object());
    let history = history.ok_or(SourceError::Malformed("eth_feeHistory"))?;
    let base_fees = history.base_fee_per_gas.unwrap_or_default();
    let ratios = history.gas_used_ratio.unwrap_or_default();
    let ours = &blocks[blocks.partition_point(|it| Some(it.number) < history.oldest_block)..];
    let count = ratios.len().max(base_fees.len().saturating_sub(1));
    let is_same_range = history.oldest_block.is_none_or(|oldest| {
        ours.first().is_some_and(|first| first.number == oldest) && count == ours.len()
    });
    let has_same_fees = iter::zip(ours, base_fees)
        .all(|(it, fee)| it.base_fee_per_gas.is_none_or(|own| own == fee));
    let has_same_gas = iter::zip(ours, ratios)
        .all(|(it, ratio)| (it.gas_used_ratio() - ratio).abs() < RATIO_ROUNDING);
    if !(is_same_range && has_same_fees && has_same_gas) {
        return Err(AnswerError::Contradicts("the history of fees"));
    }
    Ok(answer.to_string())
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
    let headers = headers.take(count.saturating_to::<usize>().min(MAX_BLOCKS));
    let mut blocks = headers.map(|header| Fees::of(&header)).collect::<Result<Vec<_>, _>>()?;
    blocks.reverse();
    if let Some(newest) = blocks.last()
        && (newest.base_fee_per_gas.is_some() || !percentiles.is_empty())
    {
        if let Some(saved) = saved_history(source, &header, &percentiles) {
            return Ok(saved.into());
        }
        if source.gateway().has_source() {
            let range = json!([U64::from(blocks.len()), newest.number, percentiles]);
            return source.gateway().answer(
                header,
                params.client,
                AnswerSize::Small,
                move |chain| {
                    chain.advice("eth_feeHistory", range.clone(), |answer| {
                        judge_history(answer, &blocks)
                    })
                },
            );
        }
        if header.is_from_root_source() {
            return Err(Error::UnknownFees);
        }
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

/// What the root source said of `header` when a backup was made at it.
fn saved_history(
    source: &dyn StateSource,
    header: &TrustedHeader,
    percentiles: &[f64],
) -> Option<Value> {
    let fees = source.extras()?.fees.as_ref()?;
    if fees.block == header.hash() { fees.history_at(percentiles) } else { None }
}
