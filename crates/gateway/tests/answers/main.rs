//! Proved answers, against backends that are late, on another branch or chain, or lie. Each seed replays exactly.

mod backends;
mod limits;
mod model;
mod never_wrong;
mod shares;
mod transactions;

use std::cell::RefCell;

use alloy_consensus::Header;
use alloy_eips::eip7840::BlobParams;
use alloy_primitives::{Address, B256};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::answers::{AnswerError, Answers, Chain, Known};
use larkspur_gateway::{SourceError, Upstream, vouched_header};
use serde_json::Value;

use crate::model::{Model, sign};

const CHAIN_ID: u64 = 7;
const MEMORY_BYTES: u64 = 8 << 20;

/// A chain whose head is block `number`. Two accounts send in most blocks, and every fourth is empty.
fn chain_of(chain_id: u64, number: u64) -> Model {
    let mut model = Model::new(
        chain_id,
        Header { excess_blob_gas: Some(9 << 20), timestamp: chain_id, ..Header::default() },
    );
    grow(&mut model, number, 0);
    model
}

/// Adds `count` such blocks, whose transactions send this `value`.
fn grow(model: &mut Model, count: u64, value: u64) {
    for _ in 0..count {
        let number = model.blocks.len();
        let mut transactions = Vec::new();
        for (key, sent) in [(1, 1), (2, 2)].into_iter().filter(|_| !number.is_multiple_of(4)) {
            let next = model.nonce(sender(key), number - 1);
            transactions
                .extend((next..next + sent).map(|nonce| sign(model.chain_id, key, nonce, value)));
        }
        model.mine(&transactions);
    }
}

fn sender(key: u8) -> Address {
    alloy_consensus::transaction::SignerRecoverable::recover_signer(&sign(CHAIN_ID, key, 0, 0))
        .unwrap()
}

/// What a node knows whose head is that of `chain`.
struct Node {
    chain: Model,
    /// The JSON of its newest blocks, as the source gave that to its follower, newest first.
    held: Vec<Value>,
    /// For how many blocks its state records the hashes.
    recorded: u64,
    answers: Answers,
}

impl Node {
    fn at(chain: &Model) -> Self {
        let answers = Answers::new(CHAIN_ID, false, MEMORY_BYTES);
        let mut node = Self { chain: chain.clone(), held: Vec::new(), recorded: 0, answers };
        node.move_to(chain);
        node
    }

    fn trusting(self) -> Self {
        Self { answers: Answers::new(CHAIN_ID, true, MEMORY_BYTES), ..self }
    }

    fn move_to(&mut self, chain: &Model) {
        self.chain = chain.clone();
        self.held = chain.blocks.iter().rev().take(3).map(model::Block::with_hashes).collect();
    }

    fn head(&self) -> TrustedHeader {
        vouched_header(&self.held[0], CHAIN_ID).unwrap()
    }

    fn with<T>(&self, source: &dyn Upstream, work: impl FnOnce(&Chain) -> T) -> T {
        work(&self.answers.through(&self.head(), self, Some(source)))
    }

    fn ask(
        &self,
        source: &dyn Upstream,
        call: impl FnOnce(&Chain) -> Result<String, AnswerError>,
    ) -> Result<Value, AnswerError> {
        self.with(source, call).map(|json| serde_json::from_str(&json).unwrap())
    }
}

impl Known for Node {
    fn header(&self, hash: B256) -> Option<TrustedHeader> {
        self.held.iter().filter_map(|it| vouched_header(it, CHAIN_ID)).find(|it| it.hash() == hash)
    }

    fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        let is_known =
            head.number.checked_sub(number)? <= self.recorded.max(self.held.len() as u64);
        is_known.then(|| self.chain.blocks[number as usize].hash)
    }

    fn nonce(&self, address: Address, head: &TrustedHeader) -> Option<u64> {
        Some(self.chain.nonce(address, head.number as usize))
    }

    fn blob_params(&self, _: &Header) -> Option<BlobParams> {
        Some(BlobParams::cancun())
    }
}

/// One sound machine, which notes the method of each call.
struct Source {
    model: RefCell<Model>,
    calls: RefCell<Vec<&'static str>>,
    /// It does not offer this method.
    lacks: &'static str,
}

impl Source {
    fn of(model: &Model) -> Self {
        Self { model: RefCell::new(model.clone()), calls: RefCell::default(), lacks: "" }
    }
}

impl Upstream for Source {
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
        self.calls.borrow_mut().push(method);
        let result =
            self.model.borrow_mut().result(method, &params).filter(|_| method != self.lacks);
        result.ok_or(SourceError::NoMethod(method, Some(-32601)))
    }
}

/// A source that is one function.
struct Scripted<F>(F);

impl<F: Fn(&'static str, Value) -> Result<Value, SourceError>> Upstream for Scripted<F> {
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
        self.0(method, params)
    }
}
