# A block that was confirmed on its second submission was not passed on after a restart

Fixed. Its exceptions are overturned: [every first confirmation is saved](confirmed-block-only-in-the-log.md).

## How it showed

It was found by reading. A node is killed between applying a block and saving it in the file `submitted`. The validator submits the block again, and gets a success.
After another restart the node has that root and no block to pass on, and nothing would show it if damage cost that root.

## Cause

A block that the store already had was confirmed at once, with no write. Only a write saved the file.

## Fix

The block that a store is complete at is saved before its first confirmation. An earlier block is not, nor one that a heal has begun to leave: the chain has then gone on from it.

## Cost

A node that had the block from a peer first now writes the file too, before it answers.

## Test

`a_block_that_is_confirmed_only_when_it_is_submitted_again_is_passed_on_after_a_restart` in `crates/sync/tests/traps/floor.rs`.
