# A restarted node confirmed a misdated block, and then undid it

Fixed.

## How it showed

A block dated ten minutes back was confirmed by a node that had heard no header since its start. Beside its peer it then read from the block before.

## Cause

The test for an impossible time needs a fresh head, and the store's own header was not among the headers.

## Fix

The base is taken in like any other header at each opening, so the block is refused. See [where a store stands](where-a-store-stands.md).

## Cost

None.

## Test

`a_node_that_has_just_restarted_refuses_a_stale_block_after_its_fresh_one` in `crates/sync/tests/traps/floor.rs`.
