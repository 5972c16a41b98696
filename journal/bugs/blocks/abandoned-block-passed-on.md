# A block of an abandoned branch was passed on, and an old block was said not to have come

Fixed.

## How it showed

After a reorganisation from A3 to B3 that skipped B2, `eth_getBlockByHash` gave A2. And where the source gave `null` for a number
below the node's own head, as one that lags or has pruned does, so did the node.

## Cause

Any block below the unbroken run of held roots was taken to be the chain's, but a source also keeps blocks that it has left.
Its `null` was passed on unread.

## Fix

A block that is found by hash is given only if the source has the same one under its number. `null` for a number that the chain has
reached is error -32603.

## Cost

An old block by hash takes four calls to the source, and not two.

## Test

`no_block_of_an_abandoned_branch_is_read_wherever_the_new_head_is` and
`an_old_block_that_the_source_lacks_is_not_said_to_be_still_to_come` in `crates/node/tests/cli/source_faults/`.
