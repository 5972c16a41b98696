# One late answer stopped reads, if its block was from before the node's start

Fixed. Found by a tester of the connectors to Ethereum.

## How it showed

One poll in four reached a backend that was syncing anew. 84 of 363 reads were refused.

## Cause

An answer counted as late only if the same process had been given that block before.

## Fix

A head that is older than all known ones is [late](../../many-backends.md#heads) too.

## Cost

None.

## Test

`a_late_answer_from_before_the_start_costs_no_read` in `crates/node/tests/cli/source_faults/late_heads.rs`.
