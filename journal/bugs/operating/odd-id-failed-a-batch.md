# A call with a negative or fractional id was refused, with all of its batch

Fixed. The fix below went with [jsonrpsee's server](../../rpc-speed.md): an `id` now stays text.

## How it showed

JSON-RPC allows any number as an `id`. A call with one such as -1 or 1.5 got an error without an id, and so did the whole batch that it was in.

## Cause

jsonrpsee cannot hold such a number, so the request [was refused beforehand](odd-input-was-taken.md).

## Fix

The number passes through jsonrpsee as a string, and is put back in the reply as it was sent.

## Cost

Such a request, and its reply, are copied once more.

## Test

`no_call_that_json_rpc_allows_goes_unanswered` in `crates/node/tests/http/`, which expected the error, now expects each answer.
