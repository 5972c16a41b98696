# A restarted node confirmed a misdated block, and then undid it

Fixed.

## How it showed

A block dated ten minutes back was confirmed by a node that had heard no header since its start. Beside its peer it then read from the block before.

## Cause

The test for an impossible time needs a fresh head, and the store's own header was not among the headers.

## Fix

The base is taken in like any other header at each opening, so the block is refused. See [where a store stands](../../where-a-store-stands.md).

## Cost

None.

## Test

`a_node_that_has_just_restarted_refuses_a_stale_block_after_its_fresh_one` in `crates/sync/tests/traps/floor.rs`.

The story that first showed it takes its block for the head of the chain even when that is refused, and then finds no fresh root for the node to be at. With the
refused block left out of its chain it passes, and still fails on the old code.
