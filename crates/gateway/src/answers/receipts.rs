//! A block's receipts, hashed against its header. The root covers all of them, so one receipt takes all.

use std::sync::Arc;

use alloy_consensus::proofs::calculate_receipt_root;
use alloy_consensus::{EMPTY_ROOT_HASH, Eip658Value, Header, Receipt, ReceiptEnvelope, TxType};
use alloy_primitives::{B256, Bytes, Log, U8, U64, U128};
use serde::Deserialize;
use serde_json::json;

use super::cache::Weighed;
use super::links::Link;
use super::{AnswerError, Chain, Result, Unproved, parse};
use crate::SourceError;

pub(super) const OF_BLOCK: &str = "eth_getBlockReceipts";
pub(super) const OF_TRANSACTION: &str = "eth_getTransactionReceipt";

/// How many receipts, or blocks' receipts, are asked for together.
const RECEIPTS_AT_ONCE: usize = 16;

/// Blocks that are asked for together have used at most so much gas, which bounds the size of their answers. It is four
/// of mainnet's at their target.
const GAS_AT_ONCE: u64 = 120_000_000;

const TRANSFER_GAS: u64 = 21_000;

/// Hashing more receipts takes longer than asking for them.
const MAX_GUESSED: u64 = 256;

/// The runs of `blocks` whose receipts, and then whose bodies, are asked for together.
pub(super) fn batches(blocks: &[Arc<Link>]) -> impl Iterator<Item = &[Arc<Link>]> {
    let gas_of = |block: &Link| block.header().map_or(0, |it| it.gas_used);
    let (mut count, mut gas) = (0, 0_u64);
    blocks.chunk_by(move |last, next| {
        count += 1;
        gas = gas.saturating_add(gas_of(last));
        let fits = count < RECEIPTS_AT_ONCE && gas.saturating_add(gas_of(next)) <= GAS_AT_ONCE;
        if !fits {
            (count, gas) = (0, 0);
        }
        fits
    })
}

pub(super) struct Receipts(pub Vec<ReceiptEnvelope>);

impl Weighed for Receipts {
    fn bytes(&self) -> usize {
        let logs = self.0.iter().flat_map(ReceiptEnvelope::logs);
        size_of_val(&self.0[..]) + logs.map(log_bytes).sum::<usize>()
    }
}

/// What the root covers of a receipt's JSON.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Given {
    #[serde(rename = "type")]
    kind: Option<U8>,
    status: Option<U8>,
    /// The state root, which receipts had in place of a status before the Byzantium fork.
    root: Option<Bytes>,
    cumulative_gas_used: U64,
    logs: Vec<Log>,
    /// The root does not cover this. If it differs from ours, the chain may price blobs in its own way.
    blob_gas_price: Option<U128>,
}

impl Given {
    fn encodable(self) -> Option<ReceiptEnvelope> {
        let kind = TxType::try_from(self.kind.unwrap_or_default().to::<u8>()).ok()?;
        let status = match self.status {
            Some(status) => Eip658Value::Eip658(!status.is_zero()),
            None => Eip658Value::PostState(B256::try_from(&self.root?[..]).ok()?),
        };
        let receipt =
            Receipt { status, cumulative_gas_used: self.cumulative_gas_used.to(), logs: self.logs };
        Some(ReceiptEnvelope::from_typed(kind, receipt.with_bloom()))
    }
}

/// The receipts of a block that has only plain transfers of one type. Those can be guessed, and the root proves the guess.
fn of_plain_transfers(header: &Header) -> Option<Receipts> {
    let count = header.gas_used / TRANSFER_GAS;
    let may_be = header.logs_bloom.is_zero() && header.gas_used.is_multiple_of(TRANSFER_GAS);
    if !may_be || count > MAX_GUESSED {
        return None;
    }
    [TxType::Eip1559, TxType::Legacy].into_iter().find_map(|kind| {
        let receipt = |number| {
            let cumulative_gas_used = number * TRANSFER_GAS;
            let receipt = Receipt { status: true.into(), cumulative_gas_used, logs: Vec::new() };
            ReceiptEnvelope::from_typed(kind, receipt.with_bloom())
        };
        let receipts = Vec::from_iter((1..=count).map(receipt));
        (calculate_receipt_root(&receipts) == header.receipts_root).then_some(Receipts(receipts))
    })
}

/// The first receipts of a block that come one by one. Nothing has proved them.
#[derive(Default)]
pub(super) struct Unfinished(Vec<Given>);

impl Weighed for Unfinished {
    fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
            + self.0.iter().flat_map(|it| &it.logs).map(log_bytes).sum::<usize>()
    }
}

fn log_bytes(log: &Log) -> usize {
    size_of::<Log>() + size_of_val(log.topics()) + log.data.data.len()
}

impl Chain<'_> {
    /// The receipts of `block`, on whichever branch it is.
    pub(super) fn receipts(&self, block: &Link) -> Result<Arc<Receipts>> {
        if let Some(receipts) = self.receipts_at_hand(block) {
            return Ok(receipts);
        }
        block.header()?;
        self.source()?;
        self.caches.receipts.get_or(block.hash, || {
            use SourceError::{NoMethod, Refused, TooLarge};
            match self.ask(OF_BLOCK, json!([block.hash]), |text| self.prove_list(block, text)) {
                Err(AnswerError::Source(NoMethod(..) | Refused(..) | TooLarge(_))) => {
                    super::retry(|| self.fetch_one_by_one(block))
                }
                receipts => receipts,
            }
        })
    }

    fn receipts_at_hand(&self, block: &Link) -> Option<Arc<Receipts>> {
        if block.header().ok()?.receipts_root == EMPTY_ROOT_HASH {
            return Some(Arc::new(Receipts(Vec::new())));
        }
        self.caches.receipts.get(block.hash).or_else(|| {
            Some(self.caches.receipts.keep(block.hash, of_plain_transfers(block.header().ok()?)?))
        })
    }

    /// The receipts of several blocks, which are asked for together.
    pub(super) fn receipts_of_all(&self, blocks: &[Arc<Link>]) -> Result<Vec<Arc<Receipts>>> {
        let mut found = Vec::from_iter(blocks.iter().map(|it| self.receipts_at_hand(it)));
        let missing = Vec::from_iter((0..blocks.len()).filter(|index| found[*index].is_none()));
        if missing.len() > 1 {
            let calls = missing.iter().map(|index| (OF_BLOCK, json!([blocks[*index].hash])));
            for (index, text) in missing.iter().zip(self.source()?.texts(calls.collect())) {
                let block = &blocks[*index];
                // A failure is met again below, where it is dealt with.
                if let Ok(Ok(receipts)) = text.map(|text| self.prove_list(block, text.get())) {
                    found[*index] = Some(self.caches.receipts.keep(block.hash, receipts));
                }
            }
        }
        blocks
            .iter()
            .zip(found)
            .map(|(block, it)| it.map_or_else(|| self.receipts(block), Ok))
            .collect()
    }

    /// For a source that does not give a block's receipts in one answer.
    fn fetch_one_by_one(&self, block: &Link) -> Result<Receipts> {
        let mut given = self.caches.unfinished.take(block.hash).unwrap_or_default().0;
        // A client's share may never last for a whole block, so its next call goes on from here.
        if let Err(failure) = self.fetch_rest(block, &mut given) {
            self.caches.unfinished.keep(block.hash, Unfinished(given));
            return Err(failure);
        }
        self.prove_receipts(block, given)
    }

    fn fetch_rest(&self, block: &Link, given: &mut Vec<Given>) -> Result<()> {
        let read = |text: &str| {
            parse::<Option<Given>>(OF_TRANSACTION, text)?.ok_or(AnswerError::Lacks("a receipt"))
        };
        for some in self.body(block)?.transactions[given.len()..].chunks(RECEIPTS_AT_ONCE) {
            let calls = some.iter().map(|it| (OF_TRANSACTION, json!([it.hash])));
            for (transaction, text) in some.iter().zip(self.source()?.texts(calls.collect())) {
                given.push(match text.map_err(AnswerError::from).and_then(|it| read(it.get())) {
                    Err(failure) if failure.may_be_one_backends() => {
                        self.ask(OF_TRANSACTION, json!([transaction.hash]), read)?
                    }
                    receipt => receipt?,
                });
            }
        }
        Ok(())
    }

    fn prove_list(&self, block: &Link, text: &str) -> Result<Receipts> {
        let given = parse::<Option<_>>(OF_BLOCK, text)?;
        self.prove_receipts(block, given.ok_or(AnswerError::Lacks("a block's receipts"))?)
    }

    fn prove_receipts(&self, block: &Link, given: Vec<Given>) -> Result<Receipts> {
        let is_blobs = |it: &&Given| it.kind == Some(U8::from(TxType::Eip4844 as u8));
        if let Some(theirs) = given.iter().filter(is_blobs).find_map(|it| it.blob_gas_price)
            && self.blob_gas_price(block).is_ok_and(|ours| U128::from(ours) != theirs)
        {
            return Err(Unproved::Encoding.into());
        }
        let receipts: Option<Vec<_>> = given.into_iter().map(Given::encodable).collect();
        let receipts = receipts.ok_or(Unproved::Encoding)?;
        let header = block.header()?;
        if calculate_receipt_root(&receipts) != header.receipts_root {
            return Err(AnswerError::Contradicts("a block's receipts"));
        }
        if !header.logs_bloom.is_zero() && receipts.iter().any(|it| !it.logs().is_empty()) {
            let is_true = receipts.iter().all(|it| header.logs_bloom.contains(it.logs_bloom()));
            *self.answers.has_true_blooms.lock().get_or_insert(true) &= is_true;
        }
        Ok(Receipts(receipts))
    }
}
