//! Answers about blocks, transactions, receipts and logs, each proved against the node's head.
//!
//! The source only says where to look, and supplies bytes. `links` ties a header to the head by hashes. `body` and
//! `receipts` hash what the source supplies against that header's roots. `json` makes the answer from those bytes
//! alone. So it does not matter which machine answers a call, or whether it lies.
//!
//! What has no proof is an [`Unproved`] error, unless the operator trusts the source: see `trusted`.

mod blocks;
mod body;
mod cache;
mod error;
mod fees;
mod filter;
mod json;
mod links;
mod logs;
mod lookups;
mod pool;
mod receipts;
mod shares;
mod trusted;

use std::cell::RefCell;
use std::collections::BTreeMap;

use alloy_consensus::Header as EthHeader;
use alloy_eips::eip7840::BlobParams;
use alloy_primitives::{Address, B256};
use larkspur_chain::TrustedHeader;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

pub use self::blocks::BlockRef;
use self::cache::Caches;
pub use self::error::{AnswerError, Unproved};
pub use self::filter::{Filter, Log};
pub use self::json::header_json;
pub use self::logs::{MAX_SEARCHED_BLOCKS, Step};
pub use self::lookups::SoFar;
pub use self::shares::Shares;
use crate::{SourceError, Upstream};

type Result<T> = std::result::Result<T, AnswerError>;

/// How often a call is made whose answer fails its proof. A load balancer gives the next to another backend.
const ATTEMPTS: usize = 3;

/// What the node knows without asking the source.
pub trait Known {
    /// A header that the node has, on any branch.
    fn header(&self, hash: B256) -> Option<TrustedHeader>;

    /// The hash of the ancestor of `head` with this number, if the node's headers or its state (EIP-2935) have it.
    fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256>;

    /// An account's nonce after `head`, if that state can be read.
    fn nonce(&self, address: Address, head: &TrustedHeader) -> Option<u64>;

    /// How blob gas is priced in this block's fork.
    fn blob_params(&self, header: &EthHeader) -> Option<BlobParams>;

    /// The number of the newest header that a running node has heard of.
    fn heard_number(&self) -> Option<u64> {
        None
    }

    /// The JSON of a block with whole transactions, if that was saved.
    fn whole_block(&self, _hash: B256) -> Option<String> {
        None
    }
}

/// What has been proved, for all clients.
pub struct Answers {
    chain_id: u64,
    /// Whether the operator has stated that each URL is one machine that they trust.
    trusts_source: bool,
    caches: Caches,
    /// Whether the bloom of each block whose logs were proved has had them all. Empty blooms do not count.
    has_true_blooms: Mutex<Option<bool>>,
}

impl Answers {
    /// It keeps at most `memory_bytes`.
    pub fn new(chain_id: u64, trusts_source: bool, memory_bytes: u64) -> Self {
        Self {
            chain_id,
            trusts_source,
            caches: Caches::new(memory_bytes),
            has_true_blooms: Mutex::default(),
        }
    }

    /// Whether answers without a proof are passed on.
    pub fn trusts_source(&self) -> bool {
        self.trusts_source
    }

    /// The chain that ends at `head`. Without a `source`, it gives what is proved already.
    pub fn through<'a>(
        &'a self,
        head: &'a TrustedHeader,
        known: &'a dyn Known,
        source: Option<&'a dyn Upstream>,
    ) -> Chain<'a> {
        let linked = RefCell::new(BTreeMap::from([(head.number, head.hash())]));
        Chain { answers: self, caches: &self.caches, head, known, source, linked }
    }
}

/// The chain that ends at one of the node's blocks. Each answer is as of that block.
pub struct Chain<'a> {
    answers: &'a Answers,
    caches: &'a Caches,
    head: &'a TrustedHeader,
    known: &'a dyn Known,
    source: Option<&'a dyn Upstream>,
    /// The hashes that are shown to lead to the head, by number.
    linked: RefCell<BTreeMap<u64, B256>>,
}

impl Chain<'_> {
    fn source(&self) -> Result<&dyn Upstream> {
        self.source.ok_or(AnswerError::NeedsSource)
    }

    /// The text of one call's result.
    fn text(&self, method: &'static str, params: Value) -> Result<Box<RawValue>> {
        let result = self.source()?.texts(vec![(method, params)]).pop();
        Ok(result.ok_or(SourceError::Malformed(method))??)
    }

    /// What `prove` makes of the result of `method`.
    fn ask<T>(
        &self,
        method: &'static str,
        params: Value,
        prove: impl Fn(&str) -> Result<T>,
    ) -> Result<T> {
        retry(|| prove(self.text(method, params.clone())?.get()))
    }
}

fn retry<T>(attempt: impl Fn() -> Result<T>) -> Result<T> {
    for _ in 1..ATTEMPTS {
        match attempt() {
            Err(failure) if failure.may_be_one_backends() => {}
            outcome => return outcome,
        }
    }
    attempt()
}

/// The result of `method` as a `T`.
fn parse<'a, T: Deserialize<'a>>(method: &'static str, text: &'a str) -> Result<T> {
    Ok(serde_json::from_str(text).map_err(|_| SourceError::Malformed(method))?)
}
