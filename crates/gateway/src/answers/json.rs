//! Blocks, transactions, receipts and logs as go-ethereum writes them.
//!
//! Each field comes from a hashed header, from bytes that its roots cover, or is worked out from those.

use alloy_consensus::{
    Eip658Value, Header as EthHeader, ReceiptEnvelope, Transaction as _, TxReceipt, Typed2718,
};
use alloy_eips::eip4895::Withdrawal;
use alloy_primitives::{Address, B256, Bloom, Bytes, U64, U128};
use larkspur_chain::TrustedHeader;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::body::{Body, Transaction};
use super::links::Link;
use super::receipts::Receipts;
use super::{Chain, Result, Unproved};
use crate::hashed_header;

pub(super) fn raw(value: &impl Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("all keys are strings")
}

pub(super) fn text(value: &impl Serialize) -> String {
    Box::<str>::from(raw(value)).into()
}

/// A root source's `head`, as a subscription to `newHeads` gets it, if its fields give its hash.
pub fn header_json(head: &TrustedHeader) -> Option<Value> {
    let header = hashed_header(&serde_json::from_slice(&head.source_json()?).ok()?)?;
    let mut json = json!(header.inner());
    json["hash"] = json!(header.hash());
    Some(json)
}

pub(super) fn block(link: &Link, body: &Body, is_full: bool) -> Result<String> {
    #[derive(Serialize)]
    struct Block<'a> {
        #[serde(flatten)]
        header: &'a EthHeader,
        hash: B256,
        size: U64,
        transactions: Vec<Box<RawValue>>,
        uncles: &'a [B256],
        #[serde(skip_serializing_if = "Option::is_none")]
        withdrawals: Option<&'a [Withdrawal]>,
    }
    let listed = |(index, it): (usize, &Transaction)| {
        Ok(if is_full { raw(&transaction(it, Some((link, index)))?) } else { raw(&it.hash) })
    };
    Ok(text(&Block {
        header: link.header()?,
        hash: link.hash,
        size: U64::from(body.size),
        transactions: body.transactions.iter().enumerate().map(listed).collect::<Result<_>>()?,
        uncles: &body.uncles,
        withdrawals: body.withdrawals.as_deref(),
    }))
}

/// A transaction at its `place` in a block, or a pending one.
pub(super) fn transaction(signed: &Transaction, place: Option<(&Link, usize)>) -> Result<Value> {
    let fields = signed.fields()?;
    let header = place.map(|(block, _)| block.header()).transpose()?;
    let price = fields.effective_gas_price(header.and_then(|it| it.base_fee_per_gas));
    let mut json = json!(fields);
    json["hash"] = json!(signed.hash);
    json["from"] = json!(signed.sender()?);
    json["to"] = json!(fields.to());
    json["gasPrice"] = json!(U128::from(price));
    json["blockHash"] = json!(place.map(|(block, _)| block.hash));
    json["blockNumber"] = json!(header.map(|it| U64::from(it.number)));
    json["blockTimestamp"] = json!(header.map(|it| U64::from(it.timestamp)));
    json["transactionIndex"] = json!(place.map(|(_, index)| U64::from(index)));
    Ok(json)
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Log<'a> {
    pub address: Address,
    pub topics: &'a [B256],
    data: &'a Bytes,
    block_number: U64,
    transaction_hash: B256,
    transaction_index: U64,
    block_hash: B256,
    block_timestamp: U64,
    log_index: U64,
    removed: bool,
}

/// A block with its transactions, and a receipt for each.
pub(super) struct Executed<'a> {
    link: &'a Link,
    header: &'a EthHeader,
    transactions: &'a [Transaction],
    receipts: &'a [ReceiptEnvelope],
    /// The index in the block of each receipt's first log.
    first_logs: Vec<usize>,
}

impl<'a> Executed<'a> {
    pub(super) fn new(link: &'a Link, body: &'a Body, receipts: &'a Receipts) -> Result<Self> {
        let Receipts(receipts) = receipts;
        if receipts.len() != body.transactions.len() {
            return Err(Unproved::Encoding.into());
        }
        let mut first_logs = Vec::new();
        let mut count = 0;
        for receipt in receipts {
            first_logs.push(count);
            count += receipt.logs().len();
        }
        Ok(Self {
            link,
            header: link.header()?,
            transactions: &body.transactions,
            receipts,
            first_logs,
        })
    }

    pub(super) fn logs(&self) -> impl Iterator<Item = Log<'a>> {
        (0..self.receipts.len()).flat_map(|index| self.logs_of(index))
    }

    fn logs_of(&self, index: usize) -> impl Iterator<Item = Log<'a>> {
        let logs = self.receipts[index].logs().iter().zip(self.first_logs[index]..);
        logs.map(move |(log, log_index)| Log {
            address: log.address,
            topics: log.topics(),
            data: &log.data.data,
            block_number: U64::from(self.header.number),
            transaction_hash: self.transactions[index].hash,
            transaction_index: U64::from(index),
            block_hash: self.link.hash,
            block_timestamp: U64::from(self.header.timestamp),
            log_index: U64::from(log_index),
            removed: false,
        })
    }

    /// The gas that one transaction has used.
    pub(super) fn gas_used(&self, index: usize) -> Result<u64> {
        let before = self.receipts[..index].last().map_or(0, ReceiptEnvelope::cumulative_gas_used);
        Ok(self.receipts[index]
            .cumulative_gas_used()
            .checked_sub(before)
            .ok_or(Unproved::Encoding)?)
    }

    pub(super) fn receipt(&self, index: usize, chain: &Chain) -> Result<Receipt<'a>> {
        let (signed, receipt) = (&self.transactions[index], &self.receipts[index]);
        let (fields, from) = (signed.fields()?, signed.sender()?);
        let blob_gas_price =
            fields.is_eip4844().then(|| chain.blob_gas_price(self.link)).transpose()?;
        Ok(Receipt {
            block_hash: self.link.hash,
            block_number: U64::from(self.header.number),
            transaction_hash: signed.hash,
            transaction_index: U64::from(index),
            from,
            to: fields.to(),
            gas_used: U64::from(self.gas_used(index)?),
            cumulative_gas_used: U64::from(receipt.cumulative_gas_used()),
            contract_address: fields.is_create().then(|| from.create(fields.nonce())),
            logs: self.logs_of(index).collect(),
            logs_bloom: receipt.bloom(),
            kind: U64::from(fields.ty()),
            effective_gas_price: U128::from(
                fields.effective_gas_price(self.header.base_fee_per_gas),
            ),
            outcome: receipt.status_or_post_state(),
            blob_gas_used: fields.blob_gas_used().map(U64::from),
            blob_gas_price: blob_gas_price.map(U128::from),
        })
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Receipt<'a> {
    block_hash: B256,
    block_number: U64,
    transaction_hash: B256,
    transaction_index: U64,
    from: Address,
    to: Option<Address>,
    gas_used: U64,
    cumulative_gas_used: U64,
    contract_address: Option<Address>,
    logs: Vec<Log<'a>>,
    logs_bloom: Bloom,
    #[serde(rename = "type")]
    kind: U64,
    effective_gas_price: U128,
    #[serde(flatten)]
    outcome: Eip658Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    blob_gas_used: Option<U64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    blob_gas_price: Option<U128>,
}
