//! Refuses a large request that would take many times its size to parse.
//!
//! jsonrpsee builds a tree of an `id` that is a list or an object before it refuses that, which takes
//! sixty times the memory of its text. It also lists all of a batch before it counts the calls.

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

/// Passes a small request, and a large one in which every call is an object with a plain `id`.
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
    let has_plain_id = |call: Call| call.id.is_none_or(|id| !id.get().starts_with(['[', '{']));
    call.len() <= HARMLESS_BYTES
        || (call.starts_with('{') && serde_json::from_str(call).is_ok_and(has_plain_id))
}
