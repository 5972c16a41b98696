//! A block's transactions, withdrawals and uncles, hashed against its header.

use std::sync::{Arc, OnceLock};

use alloy_consensus::proofs::{
    calculate_ommers_root, calculate_withdrawals_root, ordered_trie_root_with_encoder,
};
use alloy_consensus::transaction::SignerRecoverable;
use alloy_consensus::{EMPTY_OMMER_ROOT_HASH, EMPTY_ROOT_HASH, Header as EthHeader, TxEnvelope};
use alloy_eips::eip4895::Withdrawal;
use alloy_eips::{Decodable2718, Encodable2718};
use alloy_primitives::{Address, B256, U64, keccak256};
use alloy_rlp::{Encodable, length_of_length};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::cache::Weighed;
use super::links::{BY_HASH, Link};
use super::{AnswerError, Chain, Result, Unproved, parse};
use crate::hashed_header;

const UNCLE: &str = "eth_getUncleByBlockHashAndIndex";

/// Proof of work allowed no more in one block.
const MAX_UNCLES: usize = 2;

/// A signed transaction, as the bytes that its hash covers.
pub(super) struct Transaction {
    pub hash: B256,
    bytes: Box<[u8]>,
    /// Recovering it takes longer than all else, and most are never asked for.
    sender: OnceLock<Option<Address>>,
}

impl Transaction {
    /// It fails for a type or a way of signing that Ethereum lacks.
    pub(super) fn from_json(text: &str) -> Result<Self> {
        let read: TxEnvelope = serde_json::from_str(text).map_err(|_| Unproved::Encoding)?;
        let bytes = read.encoded_2718().into_boxed_slice();
        let hash = keccak256(&bytes);
        // alloy takes the hash from the JSON.
        if hash != *read.tx_hash() || read.signature().r().is_zero() {
            return Err(Unproved::Encoding.into());
        }
        Ok(Self { hash, bytes, sender: OnceLock::new() })
    }

    pub(super) fn fields(&self) -> Result<TxEnvelope> {
        Ok(TxEnvelope::decode_2718_exact(&self.bytes).map_err(|_| Unproved::Encoding)?)
    }

    pub(super) fn sender(&self) -> Result<Address> {
        // Before the Homestead fork a signature could have either of its two forms.
        let recover = || self.fields().ok()?.recover_signer_unchecked().ok();
        Ok(self.sender.get_or_init(recover).ok_or(Unproved::Encoding)?)
    }

    /// In a block, a legacy transaction is an RLP list, and any other is a string.
    fn length_in_block(&self) -> usize {
        let is_list = self.bytes.first() >= Some(&alloy_rlp::EMPTY_LIST_CODE);
        if is_list { self.bytes.len() } else { self.bytes.length() }
    }
}

pub(super) struct Body {
    pub transactions: Vec<Transaction>,
    pub withdrawals: Option<Vec<Withdrawal>>,
    pub uncles: Vec<B256>,
    /// The length of the whole block in RLP.
    pub size: usize,
}

impl Body {
    pub(super) fn index_of(&self, hash: B256) -> Option<usize> {
        self.transactions.iter().position(|it| it.hash == hash)
    }
}

impl Weighed for Body {
    fn bytes(&self) -> usize {
        self.size
            + size_of_val(&self.transactions[..])
            + self.withdrawals.as_deref().map_or(0, size_of_val)
    }
}

/// The body in a block's JSON.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Given<'a> {
    #[serde(borrow)]
    transactions: Vec<&'a RawValue>,
    withdrawals: Option<Vec<Withdrawal>>,
    uncles: Vec<B256>,
}

impl Chain<'_> {
    pub(super) fn body(&self, block: &Link) -> Result<Arc<Body>> {
        if let Some(body) = self.caches.bodies.get(block.hash) {
            return Ok(body);
        }
        if let Some(body) = self.body_at_hand(block) {
            return Ok(self.caches.bodies.keep(block.hash, body));
        }
        block.header()?;
        if self.caches.unencodable.get(&block.hash).is_some() {
            return Err(Unproved::Encoding.into());
        }
        self.source()?;
        let body = self.caches.bodies.get_or(block.hash, || {
            self.ask(BY_HASH, json!([block.hash, true]), |text| self.prove_body(block, text))
        });
        // Each call would otherwise fetch the whole block before it is passed on.
        if self.answers.trusts_source
            && matches!(body, Err(AnswerError::Unproved(Unproved::Encoding)))
        {
            self.caches.unencodable.insert(block.hash, ());
        }
        body
    }

    /// Fetches the bodies of these blocks together. A failure is met again when a body is wanted.
    pub(super) fn prefetch_bodies(&self, mut blocks: Vec<&Link>) -> Result<()> {
        blocks.retain(|it| {
            it.header().is_ok_and(|it| it.transactions_root != EMPTY_ROOT_HASH)
                && self.caches.bodies.get(it.hash).is_none()
                && self.caches.unencodable.get(&it.hash).is_none()
        });
        if blocks.len() < 2 {
            return Ok(());
        }
        let calls = blocks.iter().map(|it| (BY_HASH, json!([it.hash, true])));
        for (block, text) in blocks.iter().zip(self.source()?.texts(calls.collect())) {
            if let Ok(Ok(body)) = text.map(|text| self.prove_body(block, text.get())) {
                self.caches.bodies.keep(block.hash, body);
            }
        }
        Ok(())
    }

    /// The node's own JSON of a block is all of its body if that has no transactions.
    fn body_at_hand(&self, block: &Link) -> Option<Body> {
        if block.header().ok()?.transactions_root != EMPTY_ROOT_HASH {
            return self.prove_body(block, &self.known.whole_block(block.hash)?).ok();
        }
        let own = self.own_json(block.hash);
        self.prove_body(block, own.as_deref().unwrap_or("{}")).ok()
    }

    pub(super) fn own_json(&self, block: B256) -> Option<String> {
        String::from_utf8(self.own_header(block)?.source_json()?.into_owned()).ok()
    }

    fn prove_body(&self, block: &Link, text: &str) -> Result<Body> {
        let header = block.header()?;
        let given = parse::<Option<Given>>(BY_HASH, text)?.ok_or(AnswerError::Lacks("a block"))?;
        let transactions = given.transactions.iter().map(|it| Transaction::from_json(it.get()));
        let transactions = transactions.collect::<Result<Vec<_>>>()?;
        let root = ordered_trie_root_with_encoder(&transactions, |it, out| out.extend(&it.bytes));
        if root != header.transactions_root {
            return Err(AnswerError::Contradicts("a block's transactions"));
        }
        let withdrawals = header.withdrawals_root.map(|_| given.withdrawals.unwrap_or_default());
        if withdrawals.as_deref().map(calculate_withdrawals_root) != header.withdrawals_root {
            return Err(AnswerError::Contradicts("a block's withdrawals"));
        }
        let uncles = self.prove_uncles(block, given.uncles.len())?;

        let as_list = |payload: usize| payload + length_of_length(payload);
        let size = as_list(
            header.length()
                + as_list(transactions.iter().map(Transaction::length_in_block).sum())
                + uncles.length()
                + withdrawals.as_ref().map_or(0, Encodable::length),
        );
        let place = crate::BlockRef { number: block.number, hash: block.hash };
        for transaction in &transactions {
            self.caches.places.insert(transaction.hash, place);
        }
        let uncles = uncles.iter().map(EthHeader::hash_slow).collect();
        Ok(Body { transactions, withdrawals, uncles, size })
    }

    fn prove_uncles(&self, block: &Link, count: usize) -> Result<Vec<EthHeader>> {
        let root = block.header()?.ommers_hash;
        let mut uncles = Vec::new();
        if root == EMPTY_OMMER_ROOT_HASH {
            return Ok(uncles);
        }
        for index in 0..count.min(MAX_UNCLES) {
            uncles.push(self.ask(UNCLE, json!([block.hash, U64::from(index)]), |text| {
                let uncle = hashed_header(&parse(UNCLE, text)?);
                Ok(uncle.ok_or(AnswerError::Contradicts("an uncle"))?.into_inner())
            })?);
        }
        if calculate_ommers_root(&uncles) != root {
            return Err(AnswerError::Contradicts("a block's uncles"));
        }
        Ok(uncles)
    }
}
