//! Lets a call have any number as its `id`, as JSON-RPC does.
//!
//! jsonrpsee holds only whole numbers from 0 to 2^64 - 1. It takes a call with any other for a
//! notification, and the client would wait for ever. So such a number passes through it as a string.

use serde::Deserialize;
use serde_json::value::RawValue;

use super::MAX_BATCH_CALLS;
use super::params::list;

/// What tells those strings from a client's own.
const MARK: &str = "larkspur-number:";

/// A call or its reply, as far as its `id`.
#[derive(Deserialize)]
pub(super) struct Call<'a> {
    #[serde(borrow)]
    pub id: Option<&'a RawValue>,
}

/// The request with such numbers as strings, if it has any.
pub(super) fn quote(request: &[u8]) -> Option<String> {
    replace(request, |id| {
        let is_number = id.starts_with(|first: char| first == '-' || first.is_ascii_digit());
        (is_number && id.parse::<u64>().is_err()).then(|| format!("\"{MARK}{id}\""))
    })
}

/// The reply to a request that [`quote`] has changed, with those numbers as they were sent.
pub(super) fn unquote(reply: &[u8]) -> Option<String> {
    replace(reply, |id| Some(id.strip_prefix('"')?.strip_prefix(MARK)?.strip_suffix('"')?.into()))
}

/// One call or a batch, with each `id` replaced for which there is a `new` one. None if there is no such.
fn replace(message: &[u8], new: impl Fn(&str) -> Option<String>) -> Option<String> {
    let text = str::from_utf8(message).ok()?.trim_ascii_start();
    let mut calls = vec![text];
    if text.starts_with('[') {
        calls = list(text, MAX_BATCH_CALLS as usize)?.into_iter().map(RawValue::get).collect();
    }
    let (mut replaced, mut copied) = (String::new(), 0);
    for call in calls.into_iter().filter(|call| call.starts_with('{')) {
        let Ok(Call { id: Some(id) }) = serde_json::from_str(call) else { continue };
        let Some(new_id) = new(id.get()) else { continue };
        // The parser lends each `id` from the text.
        let start = id.get().as_ptr().addr() - text.as_ptr().addr();
        replaced.extend([&text[copied..start], &new_id]);
        copied = start + id.get().len();
    }
    (copied > 0).then(|| replaced + &text[copied..])
}
