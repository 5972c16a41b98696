//! Transactions and receipts, of which a node has none.
//!
//! A network of Larkspur's own has no transactions. For an Ethereum chain the gateway proves each answer.

use alloy_primitives::{Address, B256, U64};
use larkspur_gateway::answers::{AnswerError, Chain, SoFar};
use larkspur_wire::Host;
use serde_json::{Value, json};

use super::answer::{Answer, Question, to_json};
use super::blocks;
use super::error::Error;
use super::gateway::Gateway;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::http::listener::AnswerSize;

/// Room for the six blobs that a transaction may have, with their proofs.
const MAX_TRANSACTION_BYTES: usize = 1 << 20;

/// The gateway, if transactions may be sent through it.
fn pool(source: &dyn StateSource) -> Option<&Gateway> {
    // A backup is for trying things, and whoever does so must not reach the real chain.
    Some(source.gateway()).filter(|it| it.has_source() && !source.is_pinned())
}

/// The nonce that follows the sender's transactions in the source's pool. `latest` is that of the newest block.
pub(super) fn pending_nonce(
    source: &dyn StateSource,
    sender: Address,
    latest: u64,
    client: Host,
) -> Result<Answer, Error> {
    let Some(gateway) = pool(source) else { return Ok(json!(U64::from(latest)).into()) };
    let (gateway, (head, _)) = (gateway.clone(), source.open(BlockId::Latest)?);
    Ok(Answer::PassedOn(Question::new(AnswerSize::Small, move || {
        Ok(to_json(&U64::from(gateway.pending_nonce(&head, sender, latest, client)?)).into())
    })))
}

/// Hands a signed transaction to the root source. It needs no state, so a node that is syncing does so too.
pub(super) fn send(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let gateway = pool(source).ok_or(Error::NoExecution)?.clone();
    let transaction = params.short_bytes("transaction", MAX_TRANSACTION_BYTES)?;
    if transaction.is_empty() {
        return Err(Error::Params("the transaction is missing".into()));
    }
    let head = source.open(BlockId::Latest).ok().map(|(head, _)| head);
    let client = params.client;
    let ask = move || Ok(to_json(&gateway.send(&transaction, head.as_ref(), client)?).into());
    Ok(Answer::PassedOn(Question::new(AnswerSize::Small, ask)))
}

/// The number of the block in which the source says that it has mined a `transaction`.
pub(super) fn block_of(
    source: &dyn StateSource,
    transaction: B256,
    client: Host,
) -> Result<Question<Option<u64>>, Error> {
    let (head, _) = source.open(BlockId::Latest)?;
    let gateway = source.gateway().clone();
    Ok(Question::new(AnswerSize::Small, move || {
        Ok(gateway
            .with_chain(&head, Some(client), None, |chain| chain.claimed_block_of(transaction))?)
    }))
}

pub(super) fn count(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let found = blocks::find(source, params.block()?)?;
    let prove = |chain: &Chain, block| chain.transaction_count(block);
    found.answer(source, params, AnswerSize::Small, |_| json!(U64::ZERO), prove)
}

pub(super) fn block_receipts(
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<Answer, Error> {
    let found = blocks::find(source, params.block()?)?;
    let prove = |chain: &Chain, block| chain.block_receipts(block);
    found.answer(source, params, AnswerSize::Large, |_| json!([]), prove)
}

pub(super) fn by_index(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let block = params.block()?;
    let index: U64 = params.plain("the index must be a number in hex")?;
    let prove = move |chain: &Chain, block| chain.transaction_at(block, index);
    blocks::find(source, block)?.answer(source, params, AnswerSize::Small, |_| Value::Null, prove)
}

pub(super) fn by_hash(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let has_pool = !source.is_pinned();
    look_up(source, params, move |chain, hash| chain.transaction(hash, has_pool))
}

pub(super) fn receipt(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let gateway = source.gateway().clone();
    look_up(source, params, move |chain, hash| {
        let SoFar { json, until } = chain.receipt(hash)?;
        // ethers watches for blocks only once it has asked for a receipt, and misses one that came during a wait.
        Ok(SoFar { json, until: until.filter(|number| gateway.has_heard_of(*number)) })
    })
}

fn look_up(
    source: &dyn StateSource,
    params: &mut Params,
    prove: impl Fn(&Chain, B256) -> Result<SoFar, AnswerError> + Send + 'static,
) -> Result<Answer, Error> {
    let hash = params.hash()?;
    // A node that is not synced has nothing to judge the source by, or was started without its source.
    let (head, _) = source.open(BlockId::Latest)?;
    if !head.is_from_root_source() {
        return Ok(Value::Null.into());
    }
    source.gateway().answer(head, params.client, AnswerSize::Small, move |chain| prove(chain, hash))
}
