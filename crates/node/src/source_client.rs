//! Calls to the root source.
//!
//! Its URL may hold a key, which its refusals may quote in any form. So no error here repeats a
//! word of what the source sent, nor any part of the URL. Only [`OBJECTIONS`] are told, in our own copy.

use std::time::Duration;

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::{CallError, RpcClient};

/// The refusals of a transaction or of a search for logs that clients know by their words, and act on.
const OBJECTIONS: [&str; 24] = [
    "already known",
    "nonce too low",
    "nonce too high",
    "replacement transaction underpriced",
    "transaction underpriced",
    "gas price below minimum",
    "insufficient funds",
    "intrinsic gas too low",
    "floor data gas",
    "exceeds block gas limit",
    "gas limit too high",
    "max fee per gas less than block base fee",
    "max priority fee per gas higher than max fee per gas",
    "exceeds the configured cap",
    "only replay-protected",
    "invalid sender",
    "transaction type not supported",
    "oversized data",
    "max initcode size exceeded",
    "txpool is full",
    "unknown block",
    "block range",
    "query returned more than",
    "pruned history",
];

/// The methods whose refusals are searched for those.
const MAY_BE_OBJECTED_TO: [&str; 2] = ["eth_sendRawTransaction", "eth_getLogs"];

/// Why the source gave nothing. Each message continues a sentence whose subject is the source.
#[derive(Debug, thiserror::Error)]
pub(crate) enum SourceError {
    #[error("does not answer: {0}")]
    Unreachable(String),
    #[error("refuses {0}{code}", code = .1.map(|it| format!(" with error {it}")).unwrap_or_default())]
    Refused(&'static str, Option<i64>),
    #[error("objects: {words}")]
    Objects { code: i32, words: &'static str },
    #[error("answers {0} in an unexpected way")]
    Malformed(&'static str),
    #[error("answers {0} with more than a node passes on")]
    TooLarge(&'static str),
    #[error("does not have block {0}")]
    Lacks(u64),
    #[error("does not have this block {0} on its chain: it is behind, or on another branch")]
    OtherBranch(u64),
    #[error("has fallen behind: its head is block {now}, and was block {before}")]
    Behind { now: u64, before: u64 },
    #[error("is on chain {theirs}, and the network file is for chain {ours}")]
    OtherChain { theirs: u64, ours: u64 },
}

/// A blocking client of the root source. Clones share their connections.
#[derive(Clone)]
pub(crate) struct SourceClient {
    client: RpcClient,
    /// The chain that the source must be on.
    pub chain_id: u64,
    /// The number and hash of a block that must be on that chain.
    through: Option<(u64, B256)>,
}

impl SourceClient {
    pub(crate) fn new(client: RpcClient, chain_id: u64) -> Self {
        Self { client, chain_id, through: None }
    }

    /// The same source, but only while its chain goes through `header`. On another branch, numbers
    /// name other blocks, and a source that has not reached it denies its transactions.
    pub(crate) fn through(self, header: &TrustedHeader) -> Self {
        Self { through: Some((header.number, header.hash())), ..self }
    }

    /// The result of `method`, if the source is on our chain both before and after it answers. It may
    /// have come back, or caught up, between its answer and a later check.
    pub(crate) fn call<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, SourceError> {
        let check = || self.check_chain().and_then(|()| self.check_branch());
        check()?;
        let result = self.call_unchecked(method, params)?;
        check()?;
        Ok(result)
    }

    /// The result of `method`, from whichever chain the source is on.
    pub(crate) fn call_unchecked<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, SourceError> {
        self.client.call(method, params).map_err(|error| match error {
            CallError::Unreachable(why) => SourceError::Unreachable(self.describe(&why)),
            CallError::Refused { method, code, message } => refusal(method, code, &message),
            CallError::Malformed(method, _) => SourceError::Malformed(method),
            CallError::TooLarge(method) => SourceError::TooLarge(method),
        })
    }

    /// This is asked anew each time, because what stands behind a URL can change without a failed
    /// call.
    pub(crate) fn check_chain(&self) -> Result<(), SourceError> {
        let theirs = self.call_unchecked::<U64>("eth_chainId", json!([]))?.saturating_to();
        if theirs != self.chain_id {
            return Err(SourceError::OtherChain { theirs, ours: self.chain_id });
        }
        Ok(())
    }

    fn check_branch(&self) -> Result<(), SourceError> {
        #[derive(Deserialize)]
        struct Block {
            hash: B256,
        }
        let Some((number, hash)) = self.through else { return Ok(()) };
        let block: Option<Block> =
            self.call_unchecked("eth_getBlockByNumber", json!([U64::from(number), false]))?;
        if block.is_none_or(|block| block.hash != hash) {
            return Err(SourceError::OtherBranch(number));
        }
        Ok(())
    }

    /// The least that our clock was ahead of the source's at its last reply.
    pub(crate) fn clock_lead(&self) -> Duration {
        self.client.clock_lead()
    }

    fn describe(&self, error: &ureq::Error) -> String {
        use ureq::Error::{ConnectionFailed, HostNotFound, Io, Rustls, StatusCode, Timeout, Tls};
        match error {
            StatusCode(_) | Timeout(_) | HostNotFound | ConnectionFailed => error.to_string(),
            // A complaint about a certificate names the host.
            Io(_) | Tls(_) | Rustls(_) => error.to_string().replace(self.client.host(), "its host"),
            _ => "its reply is not HTTP, or redirects to where we do not follow".to_owned(),
        }
    }
}

fn refusal(method: &'static str, code: Option<i64>, message: &str) -> SourceError {
    let message = message.to_lowercase();
    if MAY_BE_OBJECTED_TO.contains(&method)
        && let Some(words) = OBJECTIONS.into_iter().find(|words| message.contains(words))
        && let Some(code) = code.and_then(|code| code.try_into().ok())
    {
        return SourceError::Objects { code, words };
    }
    SourceError::Refused(method, code)
}
