# Two rotted copies of the mark and a full disk held back a confirmed block

Fixed.

## How it showed

On the simulated disk, a bit was flipped in each of the two newest copies of the mark, and the store was opened on a full disk that copies on write. It was one block back, and reported nothing.

## Cause

Such an opening [ends the log at the mark](mark-on-a-disk-that-copies.md), since nobody has been told of what follows. The two copies that were left were from the sync before the last.

## Fix

It does so only if three copies or more can be read. One of those is from the last sync that has returned.

## Cost

A power cut can tear both newest copies too. On such a disk the block after them is then served before the mark has passed it. If that block rots as well before the next write, it passes for a torn write.
That is open: `known_issue_rot_in_a_block_that_a_full_disk_serves_past_its_torn_mark_is_reported`. A fix that has not been tried is to hold the block back unless the block log's floor has reached it.

## Test

`a_full_disk_that_copies_on_write_holds_no_confirmed_block_back_whichever_two_copies_have_rotted` in `crates/store/tests/store/marks.rs`.
