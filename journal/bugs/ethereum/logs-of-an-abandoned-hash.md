# `eth_getLogs` by hash answered from an abandoned block

Fixed. Found by a tester who went by other projects' reports.

## How it showed

The block was `null` and its state was refused, but its logs came, with `removed` false.

## Cause

Any hash was passed on.

## Fix

A block that is not on our chain is an `unknown block`.

## Cost

All of a block's logs are fetched, and filtered by the node.

## Test

`the_logs_of_an_abandoned_block_are_refused_though_the_source_has_them` in `crates/node/tests/cli/source_faults/logs.rs`.
