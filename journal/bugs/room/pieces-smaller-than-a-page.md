# Pieces that were smaller than a page wrote it again and again

Fixed.

## How it showed

In simulator seed 70042864 the folder had 230 kB of 208, in a block of a few kilobytes. Seed 2000041003460 was once 3% over, with the same kind of setting and the same run of small files.

## Cause

Both have pages of 32 KiB, and memory for writes of 2 kB or less. One delta is more than that, so the block was cut down to single changes, and each wrote the delta of the same page again.
None of those can be cleaned until the last. A real node has over 17 MB for a write.

## Fix

A write is not cut below the size of two pages, which it has to read anyway. Blocks that are replayed over a complete store now have room made for them too, as those on trial have.

## Cost

None.

## Test

`blocks_in_pieces_keep_within_the_bound_on_disk_when_a_page_is_larger_than_a_write_may_be` in `testing/simulator/src/tests/`.
