# Two rotted copies of the mark and a full disk held back a confirmed block

Fixed.

## How it showed

On the simulated disk, a bit was flipped in each of the two newest copies of the mark, and the store was opened on a full disk that copies on write. It was one block back, and reported nothing.

## Cause

Such an opening [ends the log at the mark](mark-on-a-disk-that-copies.md), since nobody has been told of what follows. The two copies that were left were from the sync before the last.

## Fix

It does so only if three copies or more can be read. One of those is from the last sync that has returned.

A power cut can tear both newest copies too. The block after them was then served before the mark had passed it, and rot in that block passed for a torn write. A review found that.
The two cases leave the same bytes, so neither serving the block nor leaving it out is right in both. The floor cannot decide either, since a root is served before its floor is synced.
Such an opening now keeps the block, and counts as one that lacks room.

## Cost

With two bad copies of the mark, a node on a full disk that copies on write answers nothing until there is room.

## Test

`a_full_disk_that_copies_on_write_holds_no_confirmed_block_back_whichever_two_copies_have_rotted` and `a_full_disk_serves_no_block_past_its_torn_mark` in `crates/store/tests/store/marks.rs`.
