//! Refuses a large request that would take many times its size to parse.
//!
//! jsonrpsee builds a tree of an `id` that is a list or an object before it refuses that, which takes
//! sixty times the memory of its text. It also lists all of a batch before it counts the calls.
//! And a parser's complaint quotes the string that it refuses, with up to six bytes for each of some
//! characters. A call is large only for its hex digits, so it needs none of those.

use jsonrpsee::types::error::reject_too_big_batch_request;
use jsonrpsee::types::{ErrorCode, ErrorObjectOwned};
use serde_json::value::RawValue;

use super::MAX_BATCH_CALLS;
use super::ids::Call;
use super::params::list;

/// Whatever a request of this size has, parsing it takes about a mebibyte at most.
const HARMLESS_BYTES: usize = 16 << 10;

/// Passes a small request, and a large one in which every call is an object in plain text
/// with a plain `id`.
pub(super) fn screen(request: &[u8]) -> Result<(), ErrorObjectOwned> {
    if request.len() <= HARMLESS_BYTES {
        return Ok(());
    }
    let request: &RawValue = serde_json::from_slice(request).map_err(|_| ErrorCode::ParseError)?;
    let mut calls = vec![request];
    if request.get().starts_with('[') {
        let most = MAX_BATCH_CALLS as usize;
        calls = list(request.get(), most).ok_or_else(|| reject_too_big_batch_request(most))?;
    }
    if calls.iter().all(|call| is_harmless(call.get())) {
        Ok(())
    } else {
        Err(ErrorCode::InvalidRequest.into())
    }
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
