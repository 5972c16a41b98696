# A restart threw away the verified chunks of a block

Fixed.

## How it showed

A tester of joins stopped a follower on 4 Mbit/s cleanly, when it had fetched 4.2 MB of a block of 7.2 MB whose chunks were signed.
It fetched all of that again: over 8 s of its link, where promise 3 allows 2 s.

## Cause

Chunks were verified against the signed list and passed on, but were only in memory until their block was whole.

## Fix

A block that is still unfinished after a third of a checkpoint interval gets a file in the data folder, and its new chunks are appended three times in each interval, and at a stop.
So a crash is covered too. A start hands them to the engine, which verifies the list and each chunk again once the block is wanted. A damaged chunk is fetched again, and nobody is blamed.

| option | why not |
|---|---|
| the block log, with [the waiting blocks](../../waiting-blocks.md) | Its entries are whole blocks, one for each number, which are replayed and served. Chunks would need a new kind of record, and would push served blocks out. |
| the notes beside the floor | Those are written again with every append. |
| one file that is replaced | A block of 8 MiB on 4 Mbit/s would be written a dozen times over. |

## What is left

- Chunks without a signed list are not verified, and are not saved.
- Saved chunks are of no use if the block is then fetched whole or healed over, as after a long stop.
- `undurable_bytes` counts neither waiting blocks nor chunks.
- The simulator does not run this part of the node.

## Cost

A block that arrives slowly is written once more, with up to three syncs in a checkpoint interval. The store's format is unchanged.

## Test

`a_restart_keeps_the_verified_chunks_of_a_block_and_fetches_a_damaged_one_again`, in `crates/node/tests/cli/big_blocks.rs`, and the tests of `crates/node/src/driver/chunk_files.rs`.
