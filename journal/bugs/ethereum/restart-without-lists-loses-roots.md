# Without access lists, a restart cost every held root

Fixed. Found by a tester of the connectors to Ethereum.

## How it showed

Two blocks were made while a node was stopped. None of its older roots could be read again, and so neither could `safe` or `finalized`.

## Cause

The headers between the store's root and the head were fetched only if the head had an access list.

## Fix

They are always fetched.

## Cost

One call to the source for each block that was missed, up to a window, before the first read.

## Test

`held_roots_outlast_a_restart_that_misses_blocks_without_access_lists` in `crates/node/tests/cli/source_faults/late_heads.rs`.
