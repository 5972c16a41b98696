# A large block took a folder past its limit, although cleaning could have made room

Fixed.

## How it showed

Room under the size limit is kept for a write of 64 MiB, or of twice the largest recent one. A larger block that came while the store had its usual garbage passed the limit.

## Cause

The store cleaned before a write only if the disk itself was short.

## Fix

It also does so if the write would pass the size limit, whether the block is written at once or in pieces.

## Cost

Such a block waits for that cleaning, on every node, and is planned twice. Usual blocks are not affected.

## Test

`a_store_cleans_before_a_block_that_would_take_it_past_its_size_limit` in `crates/store/tests/store/room.rs`.
