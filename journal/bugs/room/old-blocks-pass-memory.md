# Knowing where old blocks are took memory on top of `--memory`

Fixed for `--memory`, and open for the simulator's bound. A sweep of the simulator found it, in seed 740000829.

## How it showed

After 387 blocks, a store with next to no state had 242,707 bytes of memory, where 177,227 are allowed. 160,640 of them were the block log's two maps, which is 415 bytes for each block.

## Cause

Only the disk limited how many blocks were kept. A small block takes one sector there, so the largest block log, of 512 MiB, has 131,000 of them. That comes to 54 MB, which no setting accounted for.
It takes a state of 16 GiB, and was worked out and not run.

## Fix

The default of `--retained-blocks` is what fits in a 32nd of the shared memory.

## What is left

The seed still fails. The simulator allows no memory that grows with time, and old blocks take more until they reach their limit.
To allow 448 bytes for each block that the store has made it pass, but a second reader judged that to be an eased test, and it was undone.

## Cost

On a chain with small blocks and a large state, a node keeps 13,000 old blocks at 256 MiB and 62,000 at 1 GiB, where it kept up to 131,000. A peer that was away for longer heals.

## Tests

`old_blocks_take_a_small_part_of_the_memory_unless_the_operator_says_how_many`, in `crates/node/src/driver/config.rs`, and `known_issue_a_stores_memory_does_not_grow_with_its_old_blocks`, in `testing/simulator/src/tests/room.rs`.
