# After `network restart`, a node read from the chain that was given up

Fixed.

## How it showed

Once the new chain had passed its number, a node said `synced` at its old block until its heal ended.

## Cause

A header that did not follow from the file was ruled out only while the head was not above it.

## Fix

Only a base that the file vouches for is read, whatever the head. It stops being a floor when a header of a later epoch has its number or a lower one. See [where a store stands](../../where-a-store-stands.md).

## Cost

A node that is given a file from a later epoch than its root answers only from a root of that epoch.

## Test

`a_block_that_a_restart_gave_up_is_never_read_however_far_the_new_chain_has_come` in `crates/sync/tests/traps/network_files.rs`.
