//! Sending a transaction, and the nonce that follows those which wait.
//!
//! No header covers a pool. But a nonce that is too high leaves its transaction waiting for ever, so the source's
//! count is given only if a signed transaction accounts for each nonce up to it.

use std::collections::BTreeMap;

use alloy_consensus::transaction::SignerRecoverable;
use alloy_consensus::{Transaction as _, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, B256, Bytes, U64, keccak256};
use larkspur_chain::TrustedHeader;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::body::Transaction;
use super::lookups::{Absence, Signed};
use super::{ATTEMPTS, AnswerError, Answers, Chain, Known, Result, Unproved, parse};
use crate::{SourceError, Upstream};

const SEND: &str = "eth_sendRawTransaction";
const COUNT: &str = "eth_getTransactionCount";
const POOL_OF: &str = "txpool_contentFrom";

/// The codes that say that a call was not carried out: it was malformed, rejected, or over a limit. Any
/// other may be a timeout, or a proxy's word for a backend that failed after it had taken the transaction.
const NOT_SENT_CODES: [i64; 4] = [-32700, -32602, -32003, -32005];

/// A transaction that some backend has taken reaches every pool, or a block, within so many blocks.
const SPREADING_BLOCKS: u64 = 3;

const METHOD_NOT_FOUND: i64 = -32601;

impl Answers {
    /// Hands a signed transaction to the source, and returns its hash. A node that is syncing has no `head`.
    pub fn send(
        &self,
        bytes: &Bytes,
        head: Option<&TrustedHeader>,
        known: &dyn Known,
        source: &dyn Upstream,
    ) -> Result<B256> {
        // No check follows, since nothing could take the transaction back.
        self.check_chain(source)?;
        let fields =
            TxEnvelope::decode_2718_exact(bytes).ok().filter(|it| self.is_for_our_chain(it));
        let sent =
            fields.and_then(|it| Some((*it.tx_hash(), it.recover_signer().ok()?, it.nonce())));
        // Its sender polls for it next, and a pool may be private.
        if let Some((hash, sender, nonce)) = sent {
            let is_unused =
                |head: &&TrustedHeader| known.nonce(sender, head).is_some_and(|it| it <= nonce);
            match head.filter(is_unused) {
                Some(head) => {
                    let absence =
                        Absence { number: head.number, hash: head.hash(), is_replaced: false };
                    self.caches
                        .signed
                        .insert(hash, Signed { sender, nonce, absence: Some(absence) });
                }
                None => self.note_signed(hash, sender, nonce),
            }
        }
        // Only a blob transaction is sent with more bytes than its hash covers.
        let is_its_hash = |theirs| match sent {
            Some((hash, ..)) => hash == theirs,
            None => self.trusts_source || keccak256(bytes) == theirs,
        };
        let outcome = match source.ask::<B256>(SEND, json!([bytes])) {
            Ok(theirs) if is_its_hash(theirs) => Ok(theirs),
            Ok(_) => Err(AnswerError::MaybeSent(SourceError::Malformed(SEND))),
            Err(known @ SourceError::Objects { words: "already known", .. }) => Err(known.into()),
            Err(refusal) if is_not_sent(&refusal) => return Err(refusal.into()),
            Err(failure) => Err(AnswerError::MaybeSent(failure)),
        };
        if let Some((_, sender, nonce)) = sent {
            let expected_until = match &outcome {
                Err(AnswerError::MaybeSent(_)) => {
                    let now = known.heard_number().max(head.map(|it| it.number)).unwrap_or(0);
                    let earlier = self.caches.pooled.get(&(sender, nonce)).unwrap_or(0);
                    earlier.max(now + SPREADING_BLOCKS)
                }
                _ => u64::MAX,
            };
            self.caches.pooled.insert((sender, nonce), expected_until);
        }
        outcome
    }

    /// Keeps a transaction that the source has shown. Returns false if it is signed for another chain.
    pub(super) fn note_pooled(&self, signed: &Transaction) -> Result<bool> {
        let fields = signed.fields()?;
        if !self.is_for_our_chain(&fields) {
            return Ok(false);
        }
        self.note_signed(signed.hash, signed.sender()?, fields.nonce());
        self.caches.pooled.insert((signed.sender()?, fields.nonce()), u64::MAX);
        Ok(true)
    }

    fn note_signed(&self, hash: B256, sender: Address, nonce: u64) {
        if self.caches.signed.get(&hash).is_none() {
            self.caches.signed.insert(hash, Signed { sender, nonce, absence: None });
        }
    }

    fn is_for_our_chain(&self, fields: &TxEnvelope) -> bool {
        fields.chain_id().is_none_or(|it| it == self.chain_id)
    }
}

fn is_not_sent(failure: &SourceError) -> bool {
    match failure {
        SourceError::NoMethod(..)
        | SourceError::Objects { .. }
        | SourceError::OverShare
        | SourceError::Paused => true,
        SourceError::Refused(_, Some(code)) => NOT_SENT_CODES.contains(code),
        _ => false,
    }
}

impl Chain<'_> {
    /// The nonce that follows the sender's transactions in the source's pool. It is never below `latest`, that of our
    /// head. A source that fails gives an error, since too low a nonce may replace a transaction that waits.
    pub fn pending_nonce(&self, sender: Address, latest: u64) -> Result<u64> {
        self.answers.check_chain(self.source()?)?;
        let is_seen = |nonce: u64| self.caches.pooled.get(&(sender, nonce)).is_some();
        let is_expected = |nonce: u64| {
            self.caches.pooled.get(&(sender, nonce)).is_some_and(|until| self.head.number < until)
        };
        let mut pending = latest;
        for _ in 0..ATTEMPTS {
            match self.source()?.ask::<U64>(COUNT, json!([sender, "pending"])) {
                Ok(theirs) => pending = pending.max(theirs.to()),
                // A source that gives only headers has no pool.
                Err(SourceError::NoMethod(_, Some(METHOD_NOT_FOUND))) => return Ok(latest),
                Err(failure) => return Err(failure.into()),
            }
            // The pool may have dropped a transaction that it took, or only this backend may lack it.
            if !is_expected(pending) {
                break;
            }
        }
        if self.answers.trusts_source {
            return Ok(pending);
        }
        if is_expected(pending) {
            return Err(Unproved::MissingFromPool(pending).into());
        }
        if !(latest..pending).all(is_seen) {
            // Few sources show their pool, so a failure says nothing.
            self.note_pool_of(sender).ok();
        }
        if (latest..pending).all(is_seen) {
            Ok(pending)
        } else {
            Err(Unproved::UnseenTransactions.into())
        }
    }

    fn note_pool_of(&self, sender: Address) -> Result<()> {
        #[derive(Deserialize)]
        struct Pool<'a> {
            #[serde(borrow)]
            pending: BTreeMap<&'a str, &'a RawValue>,
        }
        let text = self.text(POOL_OF, json!([sender]))?;
        for listed in parse::<Pool>(POOL_OF, text.get())?.pending.values() {
            self.answers.note_pooled(&Transaction::from_json(listed.get())?)?;
        }
        Ok(())
    }
}
