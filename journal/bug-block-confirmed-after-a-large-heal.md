# After a large heal, a block that leaves out what the heal wrote is confirmed

Open.

## How it shows

In a test. A heal had [replaced the last root](bug-heal-without-room.md) and had got to the root of block 1. The node was restarted before it had declared that. It was handed a signed block 1 with that root and no changes, and confirmed it.

The state is the one that the header names, so reads agree with the header. But the block does not lead there from its parent, and a complete node refuses it for its root.
It takes validators who sign a wrong block with a root that other nodes have reached by other blocks.

## Cause

Only the root after the block can be compared. The state before it is gone.

## Why there is no fix

To tell that a block leaves out a change, the node must know the leaf's value at the parent. The heal has replaced that value, for lack of room to keep it.
What is left on the disk is the same whether the parent had that value already, and the block is right, or had another, and it is wrong.

To confirm no block there would stop a network whose nodes are all in such a heal. A node that still has its base [takes the heal back](bug-block-confirmed-for-a-heals-work.md) instead.

## Test

`known_issue_a_block_is_not_confirmed_for_a_root_that_a_large_heal_has_brought` in `crates/sync/tests/traps/blocks.rs`.
