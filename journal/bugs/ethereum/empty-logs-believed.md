# A `logs` subscriber lost whole blocks to a source that was still making their receipts

Fixed. Found by a tester who went by other projects' reports.

## How it showed

The source gave `[]` for 0.3 s after each block. Of eight logs the subscriber got none, and stayed connected.

## Cause

Any list was believed. So were `[]` for a block's receipts, and `null` for its first transaction.

## Fix

A block's logs must account for its header's bloom, and its receipts and transactions for those that it lists ([why not the roots](../../many-backends.md#answers)).

## Cost

One more call for a block whose header the node does not have.

## Test

`a_subscriber_gets_the_logs_that_the_source_left_out_at_first` in `crates/node/tests/cli/source_faults/logs.rs`.
