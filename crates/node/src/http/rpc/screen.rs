//! Refuses a large request that would take many times its size to parse, and a call that would
//! never be answered.
//!
//! jsonrpsee builds a tree of an `id` that is a list or an object before it refuses that, which takes
//! sixty times the memory of its text. It also lists all of a batch before it counts the calls.
//! And a parser's complaint quotes the string that it refuses, with up to six bytes for each of some
//! characters. A call is large only for its hex digits, so it needs none of those.

use jsonrpsee::types::error::reject_too_big_batch_request;
use jsonrpsee::types::{ErrorCode, ErrorObjectOwned};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::MAX_BATCH_CALLS;
use super::params::list;

/// Whatever a request of this size has, parsing it takes about a mebibyte at most.
const HARMLESS_BYTES: usize = 16 << 10;

#[derive(Deserialize)]
struct Call<'a> {
    #[serde(borrow)]
    id: Option<&'a RawValue>,
}

/// Passes a request unless it has a call that is large and not plain, or whose `id` cannot be used.
pub(super) fn screen(request: &[u8]) -> Result<(), ErrorObjectOwned> {
    let request: &RawValue = match serde_json::from_slice(request) {
        Ok(request) => request,
        Err(_) if request.len() <= HARMLESS_BYTES => return Ok(()),
        Err(_) => return Err(ErrorCode::ParseError.into()),
    };
    let mut calls = vec![request];
    if request.get().starts_with('[') {
        let most = MAX_BATCH_CALLS as usize;
        calls = list(request.get(), most).ok_or_else(|| reject_too_big_batch_request(most))?;
    }
    if !calls.iter().all(|call| is_harmless(call.get())) {
        return Err(ErrorCode::InvalidRequest.into());
    }
    if calls.iter().any(|call| has_unusable_id(call.get())) {
        let rule = "an id must be a string, or a whole number that is not negative and has at most 64 bits";
        return Err(ErrorObjectOwned::owned(ErrorCode::InvalidRequest.code(), rule, None::<()>));
    }
    Ok(())
}

/// JSON-RPC allows any number as an `id`. jsonrpsee takes a call with one that it cannot hold for a
/// notification, and its client would wait for ever.
fn has_unusable_id(call: &str) -> bool {
    let Ok(Call { id: Some(id) }) = serde_json::from_str(call) else { return false };
    let is_number = id.get().starts_with(|first: char| first == '-' || first.is_ascii_digit());
    is_number && id.get().parse::<u64>().is_err()
}

/// A small call that is wrong is passed too, so that it does not fail the rest of its batch.
fn is_harmless(call: &str) -> bool {
    if call.len() <= HARMLESS_BYTES {
        return true;
    }
    let is_plain_text = call.bytes().all(|byte| byte <= b'~' && byte != b'\\');
    let has_plain_id = |call: Call| call.id.is_none_or(|id| !id.get().starts_with(['[', '{']));
    is_plain_text && call.starts_with('{') && serde_json::from_str(call).is_ok_and(has_plain_id)
}
