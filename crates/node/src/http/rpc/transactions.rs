//! Transactions and receipts, of which a node has none.
//!
//! To a wallet, null means that its transaction has not been mined. So under a root source, whose
//! chain has transactions, the source is asked. A pinned block of such a chain may have no source,
//! and then cannot tell.

use alloy_primitives::{Address, B256, U64};
use jsonrpsee_types::error::METHOD_NOT_FOUND_CODE;
use serde_json::{Map, Value, json};

use super::answer::{Answer, Question, to_json};
use super::blocks::{self, Found};
use super::error::Error;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::http::listener::AnswerSize;
use crate::source_client::{SourceClient, SourceError};

/// Room for the six blobs that a transaction may have, with their proofs.
const MAX_TRANSACTION_BYTES: usize = 1 << 20;

/// The root source, if transactions may be sent to it.
fn pool(source: &dyn StateSource) -> Option<SourceClient> {
    // A backup is for trying things, and whoever does so must not reach the real chain.
    let is_pinned = source.extras().is_some();
    source.root_source().filter(|_| !is_pinned)
}

/// The nonce that follows the sender's transactions in the source's pool. It is never below `latest`, the
/// newest block's, even if the source lags. A source that fails gives an error, since a transaction with
/// too low a nonce may replace one that is waiting.
pub(super) fn pending_nonce(source: &dyn StateSource, sender: Address, latest: U64) -> Answer {
    let Some(root_source) = pool(source) else { return json!(latest).into() };
    Answer::passed_on(move || {
        match root_source.call("eth_getTransactionCount", json!([sender, "pending"])) {
            Ok(pending) => Ok(json!(latest.max(pending))),
            // A source that gives only headers has no pool.
            Err(SourceError::Refused(_, Some(code)))
                if code == i64::from(METHOD_NOT_FOUND_CODE) =>
            {
                Ok(json!(latest))
            }
            Err(failure) => Err(failure),
        }
    })
}

/// Hands a signed transaction to the root source. It needs no state, so a node that is syncing does so too.
pub(super) fn send(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let root_source = pool(source).ok_or(Error::NoExecution)?;
    let transaction = params.short_bytes("transaction", MAX_TRANSACTION_BYTES)?;
    if transaction.is_empty() {
        return Err(Error::Params("the transaction is missing".into()));
    }
    let ask = move || {
        // No check follows, since nothing could take the transaction back.
        root_source.check_chain()?;
        match root_source.call_unchecked::<B256>("eth_sendRawTransaction", json!([transaction])) {
            Ok(hash) => Ok(to_json(&hash)),
            Err(refusal @ (SourceError::Refused(..) | SourceError::Objects { .. })) => {
                Err(refusal.into())
            }
            Err(failure) => Err(Error::MaybeSent(failure)),
        }
    };
    Ok(Answer::PassedOn(Question::new(AnswerSize::Small, ask)))
}

pub(super) fn count(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    Ok(match blocks::find(source, params.block()?)? {
        Found::Held(header) => json!(U64::from(blocks::transaction_count(&header)?)).into(),
        Found::Nowhere(null) => null,
        Found::AtSource(block) => Answer::passed_on(move || {
            Ok(json!(
                block.fetch(false)?["transactions"].as_array().map(|all| U64::from(all.len()))
            ))
        }),
    })
}

pub(super) fn block_receipts(
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<Answer, Error> {
    ask_of_block(source, params.block()?, json!([]), AnswerSize::Large, |root_source, hash| {
        super::logs::list(root_source, "eth_getBlockReceipts", json!([hash]))
    })
}

pub(super) fn by_index(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let block = params.block()?;
    let index: U64 = params.plain("the index must be a number in hex")?;
    ask_of_block(source, block, Value::Null, AnswerSize::Small, move |root_source, hash| {
        let found: Option<Map<String, Value>> =
            root_source.call("eth_getTransactionByBlockHashAndIndex", json!([hash, index]))?;
        Ok(to_json(&found))
    })
}

/// Asks the root source about a block's transactions. It is named by its hash, so that `latest` and numbers
/// mean what they mean here. A block that is held and has none gives `if_empty`.
fn ask_of_block(
    source: &dyn StateSource,
    block: BlockId,
    if_empty: Value,
    size: AnswerSize,
    ask: impl FnOnce(&SourceClient, &Value) -> Result<String, Error> + Send + 'static,
) -> Result<Answer, Error> {
    Ok(match blocks::find(source, block)? {
        Found::Nowhere(null) => null,
        Found::Held(header) if blocks::transaction_count(&header)? == 0 => if_empty.into(),
        Found::Held(header) => {
            let root_source = source.root_source().ok_or(Error::NoTransactions(header.number))?;
            Answer::PassedOn(Question::new(size, move || {
                ask(&root_source.through(&header), &json!(header.hash()))
            }))
        }
        Found::AtSource(block) => {
            Answer::PassedOn(Question::new(size, move || match block.fetch(false)? {
                Value::Null => Ok("null".into()),
                found => ask(&block.root_source, &found["hash"]),
            }))
        }
    })
}

pub(super) fn by_hash(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    look_up("eth_getTransactionByHash", source, params)
}

pub(super) fn receipt(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    look_up("eth_getTransactionReceipt", source, params)
}

fn look_up(
    method: &'static str,
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<Answer, Error> {
    let hash = params.hash()?;
    if let Some(root_source) = source.root_source() {
        let ask = move || {
            let found: Option<Map<String, Value>> = root_source.call(method, json!([hash]))?;
            Ok(found.into())
        };
        return Ok(Answer::passed_on(ask));
    }
    // A node that is not synced may be one of an Ethereum chain that was started without its source.
    let (header, _) = source.open(BlockId::Latest)?;
    if blocks::lists(&header, hash)? {
        return Err(Error::NoTransactions(header.number));
    }
    if header.is_from_root_source() {
        return Err(Error::UnknownTransaction);
    }
    Ok(Value::Null.into())
}
