# A node that had lost its handovers erased the blocks after them

Fixed.

## How it showed

After one flipped bit in `validators.rlp`, a node healed back from block 4 to its peer's block 2.

## Cause

A base whose epoch was merely not known yet counted as ruled out.

## Fix

The base gets one of three verdicts. One that is not known yet is kept, is not read, and is a floor. See [where a store stands](../../where-a-store-stands.md).

## Cost

Such a node says `syncing` until a peer has the handover, or the network is restarted from it.

## Test

`a_node_that_has_lost_its_handovers_keeps_the_blocks_after_them` in `crates/sync/tests/traps/floor.rs`.
