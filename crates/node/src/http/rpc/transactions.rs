//! Transactions and receipts, of which a node has none.
//!
//! To a wallet, null means that its transaction has not been mined. So under a root source, whose
//! chain has transactions, the source is asked. A pinned block of such a chain may have no source,
//! and then cannot tell.

use alloy_primitives::{Address, B256, U64};
use jsonrpsee_types::error::METHOD_NOT_FOUND_CODE;
use larkspur_evm::Origin;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::answer::{Answer, Question, SoFar, to_json};
use super::blocks::{self, Found, Placed};
use super::error::Error;
use super::object::Object;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::http::listener::AnswerSize;
use crate::source_client::{
    LogFields, Outline, SourceChain, SourceClient, SourceError, ensure_are_all,
};

/// The codes that say that a call was not carried out: it was malformed, rejected, or over a limit. Any
/// other may be a timeout, or a proxy's word for a backend that failed after it had taken the transaction.
const NOT_SENT_CODES: [i64; 4] = [-32700, -32602, -32003, -32005];

const RECEIPT: &str = "eth_getTransactionReceipt";

/// Room for the six blobs that a transaction may have, with their proofs.
const MAX_TRANSACTION_BYTES: usize = 1 << 20;

/// The root source, if transactions may be sent to it.
fn pool(source: &dyn StateSource) -> Option<SourceClient> {
    // A backup is for trying things, and whoever does so must not reach the real chain.
    source.root_source().filter(|_| !source.is_pinned())
}

/// The nonce that follows the sender's transactions in the source's pool. It is never below `latest`, the
/// newest block's, even if the source lags. A source that fails gives an error, since a transaction with
/// too low a nonce may replace one that is waiting.
pub(super) fn pending_nonce(source: &dyn StateSource, sender: Address, latest: U64) -> Answer {
    let Some(root_source) = pool(source) else { return json!(latest).into() };
    Answer::passed_on(move || {
        root_source.check_chain()?;
        let pending =
            root_source.call_on_our_chain("eth_getTransactionCount", json!([sender, "pending"]));
        match pending {
            Ok(pending) => Ok(json!(latest.max(pending))),
            // A source that gives only headers has no pool.
            Err(SourceError::NoMethod(_, Some(code)))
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
    let head = source.open(BlockId::Latest).ok().map(|(head, _)| head);
    let ask = move || {
        // No check follows, since nothing could take the transaction back.
        root_source.check_chain()?;
        match root_source.call_unchecked::<B256>("eth_sendRawTransaction", json!([transaction])) {
            Ok(hash) => {
                // Its sender polls for it next, and a pool may be private.
                if let Some((head, origin)) = head.zip(Origin::of_signed(&transaction)) {
                    root_source.through(&head).note_pending(hash, origin).ok();
                }
                Ok(to_json(&hash))
            }
            Err(refusal @ (SourceError::NoMethod(..) | SourceError::Objects { .. })) => {
                Err(refusal.into())
            }
            Err(refusal @ SourceError::Refused(_, Some(code)))
                if NOT_SENT_CODES.contains(&code) =>
            {
                Err(refusal.into())
            }
            Err(failure) => Err(Error::MaybeSent(failure)),
        }
    };
    Ok(Answer::PassedOn(Question::new(AnswerSize::Small, ask)))
}

/// The number of the block in which the source says that it has mined a `transaction`.
pub(super) fn block_of(root_source: SourceClient, transaction: B256) -> Question<Option<u64>> {
    Question::new(AnswerSize::Small, move || {
        let receipt: Option<Object> = root_source.call_unchecked(RECEIPT, json!([transaction]))?;
        Ok(receipt.and_then(|it| it.get::<U64>("blockNumber")).map(|it| it.to()))
    })
}

pub(super) fn count(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    Ok(match blocks::find(source, params.block()?)? {
        Found::Held(header) => {
            json!(U64::from(blocks::outline(&header)?.transactions.len())).into()
        }
        Found::Nowhere(null) => null,
        Found::AtSource(block) => Answer::passed_on(move || {
            Ok(json!(block.outline()?.map(|it| U64::from(it.transactions.len()))))
        }),
    })
}

pub(super) fn block_receipts(
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<Answer, Error> {
    ask_of_block(source, params.block()?, json!([]), AnswerSize::Large, receipts_of)
}

/// A list that may be long, as the text that it came in.
fn receipts_of(chain: &SourceChain, block: &Outline) -> Result<String, SourceError> {
    const METHOD: &str = "eth_getBlockReceipts";
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Receipt {
        transaction_hash: B256,
        block_hash: B256,
        #[serde(default)]
        logs: Vec<LogFields>,
    }
    chain.ask(METHOD, json!([block.hash]), |json: Box<RawValue>| {
        let receipts: Option<Vec<Receipt>> =
            serde_json::from_str(json.get()).map_err(|_| SourceError::Malformed(METHOD))?;
        let receipts = receipts.ok_or(SourceError::Lacks(block.number()))?;
        if receipts.iter().any(|it| it.block_hash != block.hash) {
            return Err(SourceError::OtherBranch(block.number()));
        }
        // Some chains add a receipt for what the block itself did.
        let hashes = Vec::from_iter(receipts.iter().map(|it| it.transaction_hash));
        if !hashes.starts_with(&block.transactions) {
            return Err(SourceError::Incomplete(block.number()));
        }
        ensure_are_all(receipts.iter().flat_map(|it| &it.logs), block)?;
        Ok(Box::<str>::from(json).into())
    })
}

pub(super) fn by_index(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let block = params.block()?;
    let index: U64 = params.plain("the index must be a number in hex")?;
    ask_of_block(source, block, Value::Null, AnswerSize::Small, move |chain, block| {
        let Some(hash) = block.transactions.get(index.saturating_to::<usize>()) else {
            return Ok("null".into());
        };
        let params = json!([block.hash, index]);
        chain.ask("eth_getTransactionByBlockHashAndIndex", params, |found: Option<Object>| {
            let place = found.as_ref().and_then(Object::read::<Placed>);
            if !place.is_some_and(|it| it.is(*hash, block)) {
                return Err(SourceError::Incomplete(block.number()));
            }
            Ok(to_json(&found))
        })
    })
}

/// Asks the root source about a block's transactions. It is named by its hash, so that `latest` and numbers
/// mean what they mean here. A block that is held and has none gives `if_empty`.
fn ask_of_block(
    source: &dyn StateSource,
    block: BlockId,
    if_empty: Value,
    size: AnswerSize,
    ask: impl FnOnce(&SourceChain, &Outline) -> Result<String, SourceError> + Send + 'static,
) -> Result<Answer, Error> {
    Ok(match blocks::find(source, block)? {
        Found::Nowhere(null) => null,
        Found::Held(header) => {
            let outline = blocks::outline(&header)?;
            if outline.transactions.is_empty() {
                return Ok(if_empty.into());
            }
            let root_source = source.root_source().ok_or(Error::NoTransactions(header.number))?;
            Answer::PassedOn(Question::new(size, move || {
                Ok(ask(&root_source.through(&header), &outline)?)
            }))
        }
        Found::AtSource(block) => {
            Answer::PassedOn(Question::new(size, move || match block.outline()? {
                Some(outline) => Ok(ask(&block.chain, &outline)?),
                None => Ok("null".into()),
            }))
        }
    })
}

pub(super) fn by_hash(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let unmined = if source.is_pinned() { |_| None } else { as_pending };
    look_up("eth_getTransactionByHash", source, params, unmined)
}

fn as_pending(mut transaction: Object) -> Option<Object> {
    for field in ["blockHash", "blockNumber", "blockTimestamp", "transactionIndex"] {
        if transaction.has(field) {
            transaction.set(field, &Value::Null);
        }
    }
    Some(transaction)
}

pub(super) fn receipt(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    look_up(RECEIPT, source, params, |_| None)
}

/// A client that is told of a mined transaction reads its effects next. So one in a block that we have not
/// reached is given as `unmined`.
fn look_up(
    method: &'static str,
    source: &dyn StateSource,
    params: &mut Params,
    unmined: fn(Object) -> Option<Object>,
) -> Result<Answer, Error> {
    let hash = params.hash()?;
    // A node that is not synced has nothing to judge the source by, or was started without its source.
    let (header, _) = source.open(BlockId::Latest)?;
    if let Some(root_source) = source.root_source() {
        let chain = root_source.through(&header);
        let last = U64::from(header.number);
        return Ok(Answer::PassedOnSoFar(Question::new(AnswerSize::Small, move || {
            let found = find(&chain, method, hash)?;
            let later =
                found.as_ref().and_then(|it| it.get::<U64>("blockNumber")).filter(|it| *it > last);
            let found = if later.is_some() { found.and_then(unmined) } else { found };
            // ethers watches for blocks only once it has asked for a receipt, and misses one that came during a wait.
            let until =
                later.map(|it| it.to()).filter(|it| method != RECEIPT || chain.is_known(*it));
            Ok(SoFar { json: to_json(&found), until })
        })));
    }
    if blocks::outline(&header)?.transactions.contains(&hash) {
        return Err(Error::NoTransactions(header.number));
    }
    if header.is_from_root_source() {
        return Err(Error::UnknownTransaction);
    }
    Ok(Value::Null.into())
}

/// The source's answer to `method` about transaction `hash`.
fn find(
    chain: &SourceChain,
    method: &'static str,
    hash: B256,
) -> Result<Option<Object>, SourceError> {
    let is_listed = chain.is_known_to_list(hash);
    let judge = |found| judge_found(chain, hash, is_listed, found);
    // If our own block shows whether the answer is right, that saves the source a probe.
    let found = if is_listed || chain.are_probes_blind() {
        chain.source.ask(method, json!([hash]), judge)
    } else {
        chain.ask(method, json!([hash]), judge)
    };
    let found = match found {
        Err(SourceError::Unproven(_)) if chain.ensure_is_pending(hash).is_ok() => None,
        found => found?,
    };
    if found.is_none() {
        chain.ensure_no_failover()?;
    }
    Ok(found)
}

/// What the source has `found` of transaction `hash`, if that is in one of our blocks, or none of them lists it.
fn judge_found(
    chain: &SourceChain,
    hash: B256,
    is_listed: bool,
    found: Option<Object>,
) -> Result<Option<Object>, SourceError> {
    let Some(found) = found else { return chain.ensure_is_unmined(hash, None).map(|()| None) };
    match (found.get::<U64>("blockNumber").map(|it| it.to()), found.get("blockHash")) {
        (Some(number), Some(_)) if !chain.is_near(number) && !is_listed => {}
        (Some(number), Some(block)) => chain.ensure_has(number, block)?,
        (Some(number), None) => {
            chain
                .ensure_no_recent(|it| it.transactions.contains(&hash) && it.number() != number)?;
        }
        (None, _) => chain.ensure_is_unmined(hash, found.read())?,
    }
    Ok(Some(found))
}
