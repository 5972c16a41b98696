# After a large heal, a block that leaves out what the heal wrote is confirmed

Fixed.

## How it shows

In a test. A heal had [replaced the last root](../room/heal-without-room.md) and had got to the root of block 1. The node was restarted before it had declared that. It was handed a signed block 1 with that root and no changes, and confirmed it.

The state is the one that the header names, so reads agree with the header. But the block does not lead there from its parent, and a complete node refuses it for its root.
It takes validators who sign a wrong block with a root that other nodes have reached by other blocks.

## Cause

Only the root after the block can be compared. The state before it is gone.

## Fix

To tell that a block leaves out a change, the node must know the leaf's value at the parent, and the heal has replaced that value. So the node confirms no block that it has applied to such a store.
It answers -32020, as for the blocks before it, and declares the root, which it does have whole. The next block is checked against that root, and is confirmed.

The first verdict was that no fix exists, because a network whose nodes are all in such a heal would stop. That took confirming and declaring for one thing.

## Test

`a_block_is_not_confirmed_for_a_root_that_a_large_heal_has_brought` and `the_block_that_ends_a_large_heal_is_declared_and_only_the_next_is_confirmed` in `crates/sync/tests/traps/blocks/`.

## With real nodes

The first reproducer no longer reaches the fault, since a heal now keeps its root. A changed copy healed 6 million slots on a disk of 500 MiB with `--give-up-root`, and deleted the block log.
The root was gone. Given the wrong block, the node answered -32020, asked for the next block, and verified at the signed root (one run, at `3dc6c749`).
