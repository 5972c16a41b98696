# A resumed download without blocks could go back to its first pivot

Fixed.

## How it showed

In a test. A join got no blocks, and had all its leaves at its second pivot when it lost its power. Its only peer then held the first pivot. The node healed back to that, and had to fetch all that had changed a second time.

## Cause

[A download's floor](no-floor-without-rolling.md) is the block that the store notes as its next. That moved only when blocks were applied.

## Fix

A download that does without the blocks up to its pivot notes the block after that pivot. A store that has been complete has its base for a floor, and notes nothing more.

## Cost

One empty write for each such move of the pivot. After a restart the node waits for a peer that has its last pivot or a later root, as it does when it has rolled forward.

## Test

`a_download_without_blocks_does_not_go_back_to_its_first_pivot_after_a_restart` in `crates/sync/tests/traps/floor.rs`.
