//! Reading a JSON-RPC request, in little more memory than its text takes.
//!
//! No tree of values is built, which could take sixty times as much, and a batch is counted while it is
//! listed. An `id` stays text, so that any number comes back as it was sent.

use std::borrow::Cow;

use jsonrpsee_types::error::reject_too_big_batch_request;
use jsonrpsee_types::{ErrorCode, ErrorObjectOwned, TwoPointZero};
use serde::Deserialize;
use serde_json::from_str;
use serde_json::value::RawValue;

use super::methods::is_of_validator;
use super::params::list;
use crate::rpc_client::present;

/// What go-ethereum allows, and so the most that clients send.
const MAX_BATCH_CALLS: usize = 1_000;

/// Whatever a call of this size has, parsing it takes about a mebibyte at most.
const HARMLESS_BYTES: usize = 16 << 10;

/// The calls that want an answer. One without an `id` wants none, and is not run.
pub(super) struct Request {
    pub calls: Vec<Call>,
    pub is_batch: bool,
}

pub(super) struct Call {
    pub id: Box<RawValue>,
    /// There is none if this is not a valid call. That does not fail the rest of its batch.
    pub method: Option<String>,
    pub params: Option<Box<RawValue>>,
}

#[derive(Deserialize)]
struct Fields<'a> {
    #[serde(borrow)]
    jsonrpc: Option<&'a RawValue>,
    #[serde(borrow, default, deserialize_with = "present")]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    method: Option<&'a RawValue>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

impl Request {
    pub(super) fn parse(request: &[u8]) -> Result<Self, ErrorObjectOwned> {
        let text = str::from_utf8(request).map_err(|_| ErrorCode::ParseError)?.trim_ascii_start();
        let whole = || from_str::<&RawValue>(text).map_err(|_| ErrorCode::ParseError);
        let is_batch = text.starts_with('[');
        let texts = if !is_batch {
            vec![whole()?]
        } else if let Some(texts) = list(text, MAX_BATCH_CALLS) {
            texts
        } else {
            whole()?;
            return Err(reject_too_big_batch_request(MAX_BATCH_CALLS));
        };
        if texts.is_empty() {
            return Err(ErrorCode::InvalidRequest.into());
        }
        let calls = texts.iter().filter_map(|text| Call::parse(text.get()).transpose());
        Ok(Self { calls: calls.collect::<Result<_, _>>()?, is_batch })
    }
}

/// Whether `request` is one call that proposes or submits a block.
pub(in crate::http) fn is_submission(request: &[u8]) -> bool {
    let text = str::from_utf8(request).unwrap_or_default().trim_ascii_start();
    let submits = |method: &RawValue| from_str(method.get()).is_ok_and(is_of_validator);
    text.starts_with('{') && from_str(text).is_ok_and(|it: Fields| it.method.is_some_and(submits))
}

impl Call {
    fn parse(text: &str) -> Result<Option<Self>, ErrorCode> {
        let has_plain_id = |it: &Fields| it.id.is_none_or(|id| !id.get().starts_with(['[', '{']));
        let fields =
            text.starts_with('{').then(|| from_str(text).ok()).flatten().filter(has_plain_id);
        // A parser's complaint quotes the string that it refuses, with up to six bytes for each of some
        // characters. A call is large only for its hex digits, so it needs none of those.
        let is_plain_text = || text.bytes().all(|byte| byte <= b'~' && byte != b'\\');
        if text.len() > HARMLESS_BYTES && (fields.is_none() || !is_plain_text()) {
            return Err(ErrorCode::InvalidRequest);
        }
        let Some(Fields { jsonrpc, id, method, params }) = fields else {
            return Ok(Some(Self { id: RawValue::NULL.to_owned(), method: None, params: None }));
        };
        let has_version = jsonrpc.is_some_and(|it| from_str::<TwoPointZero>(it.get()).is_ok());
        let method: Option<String> =
            method.filter(|_| has_version).and_then(|it| from_str(it.get()).ok());
        if id.is_none() && method.is_some() {
            return Ok(None);
        }
        let id = id.unwrap_or(RawValue::NULL).to_owned();
        Ok(Some(Self { id, method, params: params.map(ToOwned::to_owned) }))
    }

    pub(super) fn params(&self) -> Option<&str> {
        self.params.as_deref().map(RawValue::get)
    }
}

/// Appends the reply to the call `id`. A result is JSON already.
pub(super) fn write_reply(
    out: &mut String,
    id: &RawValue,
    answer: Result<&str, &ErrorObjectOwned>,
) {
    let (field, json) = match answer {
        Ok(result) => (r#","result":"#, Cow::from(result)),
        Err(error) => (r#","error":"#, serde_json::to_string(error).expect("it is JSON").into()),
    };
    let parts = [r#"{"jsonrpc":"2.0","id":"#, id.get(), field, &json, "}"];
    out.reserve(parts.iter().map(|part| part.len()).sum());
    out.extend(parts);
}

/// The reply to a request whose calls are not told apart.
pub(in crate::http) fn refusal(error: &ErrorObjectOwned) -> String {
    let mut reply = String::new();
    write_reply(&mut reply, RawValue::NULL, Err(error));
    reply
}
