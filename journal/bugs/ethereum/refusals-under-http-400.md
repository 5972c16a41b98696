# A provider that sent its errors with HTTP 400 stopped every call

Fixed. Found by a tester who went by other projects' reports, and by a tester of the clients.

## How it showed

Under a source without `eth_config` no call worked, and "nonce too low" became "send the same one again".

## Cause

The body of any such reply was thrown away.

## Fix

A JSON-RPC error is read under any 4xx but 401, 408 and 429.

## Cost

None.

## Test

`a_refusal_is_read_under_http_400_too` in `crates/node/tests/cli/source_faults/forks.rs`.
