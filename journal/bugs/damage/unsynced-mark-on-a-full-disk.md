# A full disk served a block, and held it back after a power cut

Fixed.

## How it showed

On the simulated disk, a store was killed between the write of its mark and the sync. It was opened on a full disk that copies on write, and served the last block. After a power cut it opened at the block before, and reported nothing.

## Cause

The first opening read the mark from the page cache, saw nothing after it, and so did not mind that it could not write a new one.

## Fix

An opening syncs the mark and drops it from the cache before it reads it, as it does with the last file of the log.

## Cost

One more sync in each opening.

## Test

`a_block_that_a_full_disk_has_served_after_a_kill_is_not_held_back_after_a_power_cut` in `crates/store/tests/store/single_faults.rs`.
