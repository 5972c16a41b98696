# Every call failed while the source was down

Fixed. Found by three testers.

## How it showed

A synced node gave balances, and -32603 for each `eth_call`.

## Cause

The source's word on forks expired after 60 s, and was renewed inside a call.

## Fix

The thread that asks for `eth_config` at each head shares its answers, and none expires. A call asks only if there has never been one, as on a pinned backup.

## Cost

None.

## Test

`the_price_of_blob_gas_is_never_guessed_and_once_known_outlasts_the_source` in `crates/node/tests/cli/source_faults/forks.rs`.
