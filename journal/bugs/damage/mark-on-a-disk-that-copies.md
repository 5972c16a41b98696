# On a full disk that copies on write, damage could pass for a torn write

Fixed.

## How it showed

It was what was left of [the mark that stayed behind](mark-stays-behind-on-a-full-disk.md). A node is killed between the sync of a block and that of the mark, and starts on a full disk
that refuses even to write over a file. It served the block. If a bit of that block then flipped before the next write, the next opening was one block back and reported no damage.

## Cause

Only the mark tells damage from a torn write, and it cannot be moved.

## Fix

Such an opening reads the log again, and ends it at the mark. No sync of what lies after the mark has returned, so nobody has been told of it. The store can still be cleaned.
An opening that has room finds those writes again, unless the store has written something else meanwhile.

## Cost

That opening replays the log twice, and the node serves the root before its last write until the disk has room.

## Test

`a_full_disk_that_copies_on_write_serves_no_block_until_its_mark_has_passed_it` in `crates/store/tests/store/single_faults.rs`. It takes the place of a test that expected the block to be served there.
