# On a full disk that copies on write, damage can pass for a torn write

Open.

## How it showed

It is what is left of [the mark that stayed behind](bug-mark-stays-behind-on-a-full-disk.md). A node is killed between the sync of a block and that of the mark, and starts on a full disk
that refuses even to write over a file. It serves the block. If a bit of that block then flips before the next write, the next opening is one block back and reports no damage.
No validator has been told that this node has the block.

## Cause

Only the mark tells damage from a torn write, and it cannot be moved.

## Fix

Writing over the old mark was tried, and mends every other disk. The opening cannot fail instead, since a full store must open to be cleaned.
It could hold back what lies after the mark until the mark has moved. That has not been tried.

## Cost

None.

## Test

`known_issue_damage_is_no_torn_write_on_a_full_disk_that_copies_on_write` in `crates/store/tests/store/single_faults.rs`, which is expected to fail.
