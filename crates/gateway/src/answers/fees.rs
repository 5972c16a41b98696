//! `eth_feeHistory` as go-ethereum works it out, from hashed headers and proved receipts.
//!
//! No header has the fees of the block after it, so those come from Ethereum's rules. A chain may have rules of its
//! own. The source is asked only to find that out: it can contradict a fee, and supplies none.

use std::sync::Arc;

use alloy_consensus::{Header as EthHeader, Transaction as _};
use alloy_eips::eip1559::BaseFeeParams;
use alloy_eips::eip7840::BlobParams;
use alloy_primitives::{B256, U64, U128};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::json::{Executed, text};
use super::links::Link;
use super::receipts::batches;
use super::{AnswerError, Chain, Result, Unproved, parse};
use crate::SourceError;

const HISTORY: &str = "eth_feeHistory";

/// Clients print a ratio with more or fewer digits. Another number of blobs changes it by far more than this.
const RATIO_ROUNDING: f64 = 1e-5;

/// The parts of the source's history that show how its chain sets fees.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Given {
    base_fee_per_gas: Vec<U128>,
    base_fee_per_blob_gas: Option<Vec<U128>>,
    blob_gas_used_ratio: Option<Vec<f64>>,
}

impl Chain<'_> {
    /// The fees of the blocks with these `hashes`, which are consecutive and end with our head. The `percentiles` rise.
    pub fn fee_history(&self, hashes: &[B256], percentiles: &[f64]) -> Result<String> {
        self.or_trusted(self.prove_fees(hashes, percentiles), || {
            let range = json!([U64::from(hashes.len()), U64::from(self.head.number), percentiles]);
            self.advice(HISTORY, range, |history: Map<String, Value>| Ok(text(&history)))
        })
    }

    fn prove_fees(&self, hashes: &[B256], percentiles: &[f64]) -> Result<String> {
        let blocks = self.links(hashes)?;
        let (mut base_fees, mut blob_fees) = (Vec::new(), Vec::new());
        let (mut gas_ratios, mut blob_ratios) = (Vec::new(), Vec::new());
        for block in &blocks {
            let header = block.header()?;
            base_fees.push(U64::from(header.base_fee_per_gas.unwrap_or(0)));
            blob_fees.push(U128::from(self.blob_gas_price(block)?));
            gas_ratios.push(ratio(header.gas_used, header.gas_limit));
            blob_ratios.push(match header.blob_gas_used {
                None | Some(0) => 0.0,
                Some(used) => ratio(used, self.blob_params(header)?.max_blob_gas_per_block()),
            });
        }
        let head = self.link(self.head.hash())?;
        let (base_fee, blob_fee) = self.fees_after(&head)?;
        base_fees.push(U64::from(base_fee));
        blob_fees.push(U128::from(blob_fee));
        if head.header()?.base_fee_per_gas.is_some() {
            self.compare_fees(&blocks, base_fee, &blob_fees, &blob_ratios)?;
        }
        let mut history = json!({
            "oldestBlock": U64::from(blocks.first().map_or(0, |it| it.number)),
            "baseFeePerGas": base_fees,
            "gasUsedRatio": gas_ratios,
            "baseFeePerBlobGas": blob_fees,
            "blobGasUsedRatio": blob_ratios,
        });
        if !percentiles.is_empty() {
            history["reward"] = json!(self.tips(&blocks, percentiles)?);
        }
        Ok(text(&history))
    }

    /// The base fee and the price of blob gas in a child of `block`.
    fn fees_after(&self, block: &Link) -> Result<(u64, u128)> {
        let header = block.header()?;
        let Some(base_fee) = header.next_block_base_fee(BaseFeeParams::ethereum()) else {
            return Ok((0, 0));
        };
        let blob_fee = match header.excess_blob_gas.zip(header.blob_gas_used) {
            None | Some((0, 0)) => self.blob_gas_price(block)?,
            Some(_) => header.next_block_blob_fee(self.blob_params(header)?).unwrap_or(0),
        };
        Ok((base_fee, blob_fee))
    }

    /// Fails if the source has another figure for any of those that Ethereum's rules or the list of forks have given.
    fn compare_fees(
        &self,
        blocks: &[Arc<Link>],
        next_base_fee: u64,
        blob_fees: &[U128],
        blob_ratios: &[f64],
    ) -> Result<()> {
        let has_blobs = |it: &Arc<Link>| it.header().is_ok_and(|it| it.excess_blob_gas.is_some());
        let count = blocks.iter().filter(|it| has_blobs(it)).count();
        let range = json!([U64::from(count.max(1)), U64::from(self.head.number), []]);
        self.ask(HISTORY, range, |text| {
            let given = parse::<Option<Given>>(HISTORY, text)?.ok_or(AnswerError::Lacks("fees"))?;
            let [_, .., next] = given.base_fee_per_gas[..] else {
                return Err(SourceError::Malformed(HISTORY).into());
            };
            // A source may give fewer blocks than were asked for, and they are then the newest.
            let their_fees = given.base_fee_per_blob_gas.unwrap_or_default();
            let mut fees = their_fees.iter().rev().zip(blob_fees.iter().rev());
            let their_ratios = given.blob_gas_used_ratio.unwrap_or_default();
            let mut ratios = their_ratios.iter().rev().zip(blob_ratios.iter().rev());
            let has_other_blob_fees = fees.any(|(theirs, ours)| theirs != ours)
                || ratios.any(|(theirs, ours)| (theirs - ours).abs() > RATIO_ROUNDING);
            if next != U128::from(next_base_fee) || (count > 0 && has_other_blob_fees) {
                return Err(Unproved::OtherFees.into());
            }
            Ok(())
        })
    }

    fn tips(&self, blocks: &[Arc<Link>], percentiles: &[f64]) -> Result<Vec<Vec<U128>>> {
        let mut all = Vec::new();
        for some in batches(blocks) {
            let receipts = self.receipts_of_all(some)?;
            self.prefetch_bodies(some.iter().map(Arc::as_ref).collect())?;
            for (block, receipts) in some.iter().zip(receipts) {
                let (header, body) = (block.header()?, self.body(block)?);
                let executed = Executed::new(block, &body, &receipts)?;
                let mut paid = Vec::new();
                for (index, signed) in body.transactions.iter().enumerate() {
                    let tip = signed
                        .fields()?
                        .effective_tip_per_gas(header.base_fee_per_gas.unwrap_or(0));
                    paid.push((tip.unwrap_or(0), executed.gas_used(index)?));
                }
                paid.sort_unstable();
                all.push(
                    percentiles.iter().map(|it| tip_at(*it, &paid, header.gas_used)).collect(),
                );
            }
        }
        Ok(all)
    }

    /// It is 0 before blobs existed.
    pub(super) fn blob_gas_price(&self, block: &Link) -> Result<u128> {
        let header = block.header()?;
        Ok(match header.excess_blob_gas {
            None => 0,
            // That price is the least in every fork.
            Some(0) => BlobParams::cancun().min_blob_fee,
            Some(excess) => self.blob_params(header)?.calc_blob_fee(excess),
        })
    }

    fn blob_params(&self, header: &EthHeader) -> Result<BlobParams> {
        let params = self.known.blob_params(header).filter(|it| it.update_fraction > 0);
        Ok(params.ok_or(Unproved::BlobPrice(header.number))?)
    }
}

fn ratio(part: u64, whole: u64) -> f64 {
    if whole == 0 { 0.0 } else { part as f64 / whole as f64 }
}

/// The tip within which this `percentile` of a block's gas was bought. `paid` has each tip with its gas, lowest first.
fn tip_at(percentile: f64, paid: &[(u128, u64)], gas_used: u64) -> U128 {
    let threshold = (gas_used as f64 * percentile / 100.0) as u64;
    let mut bought = 0;
    let reached = paid.iter().find(|(_, gas)| {
        bought += gas;
        bought >= threshold
    });
    U128::from(reached.or(paid.last()).map_or(0, |(tip, _)| *tip))
}
