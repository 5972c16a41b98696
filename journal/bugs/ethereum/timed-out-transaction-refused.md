# A transaction that timed out at the source was called refused

Fixed. Found by a tester who followed up others' leads.

## How it showed

The transaction was in go-ethereum's pool. The source said "request timed out", and the node said that it "refuses".

## Cause

Any JSON-RPC error counted as a refusal.

## Fix

Only known words, and the codes for a call that was not carried out, count as one. All else is -32020.

## Cost

A true refusal in unknown words is -32020 too.

## Test

`a_transaction_is_called_refused_only_if_the_source_surely_did_not_take_it` in `crates/node/tests/cli/source_faults/transactions.rs`.
