# The files of a block that was taken back kept their room, and a full disk did not open

Fixed.

## How it showed

A block had begun in a file that it shared with a final write, and had gone on in others. It was taken back on a full disk that had no reserve left. The opening removed those other files, and
still failed for lack of room to copy what came before the block. The next opening succeeded, but a node that has once found its disk full waits for much more room than that.

## Cause

Since an opening [keeps only the places of provisional writes](memory-costs-the-root.md), it holds their files open. It did so until they had been cut off, and a removed file keeps its room while it is open.

## Fix

They are closed first.

## Cost

None.

## Test

`the_files_of_a_block_that_is_taken_back_make_room_for_the_rest_of_that_opening` in `crates/store/tests/store/unchecked.rs`.
