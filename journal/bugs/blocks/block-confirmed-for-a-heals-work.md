# A wrong block was confirmed for a root that a heal had brought

Fixed, for a node that still has its last complete root. [Without that](block-confirmed-after-a-large-heal.md) it confirms nothing.

## How it showed

In a test. A node healed to the root of block 1, and was restarted before it had declared that. It was handed a signed block 1 with that root and no changes, and confirmed it.
A complete node refuses that block for its root.

## Cause

A submitted block was [first tried over the heal](half-healed-node.md), and only the root was compared. Whatever the heal had written, the block could leave out.

## Fix

The heal is always taken back first, and the block is applied to the base (`submit` in `crates/sync/src/jobs/write.rs`).

## Cost

A right block that would have finished the heal now waits for the store to be opened again, which drops the roots before the base. That was already so for any block before the heal's root.
Peers' blocks that were replayed over the heal are taken back with it, and must be applied or submitted again.

## Test

`a_block_is_not_confirmed_for_a_root_that_a_small_heal_has_brought` in `crates/sync/tests/traps/blocks/`.
