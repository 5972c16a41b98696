# A field in another case of letters was dropped

Fixed. Found by a tester who went by other projects' reports.

## How it showed

`eth_getLogs` with `blockhash` gave the newest block's logs, and `eth_call` with `To` ran a deployment.

## Cause

Unknown fields are passed over, and go-ethereum reads names in any case.

## Fix

The known names are respelled before an object is parsed.

## Cost

One more pass over the object's text.

## Test

`a_filters_fields_are_read_in_any_case_of_letters` in `crates/node/tests/cli/source_faults/logs.rs`.
