# Blocks that wait for an earlier one could take a store past its bound on disk

Fixed. The fix below has since been replaced, in part or whole, by [the block log](../../block-log.md), which has all saved blocks.

## How it showed

In seed 1000000000314 the folder passed the simulator's bound by at most 1%. Half of it was the file `blocks`, 193 kB beside a slack of 142 kB.

## Cause

The engine limited the blocks that it fetches ahead by its checkpoint limit, and knew nothing of the store's slack. The store counted neither `blocks` nor `submitted` in its size, so it did not clean to make room for them.

## Fix

The engine fetches at most a sixteenth of the slack ahead, and the store counts both files.

A submitted block that is too large for the slack [is refused](block-larger-than-the-slack.md).

## Cost

None for a real node, which fetched at most those 8 MiB ahead before. Each step of maintenance looks at the size of two files.

## Test

`saved_blocks_keep_within_the_bound_on_disk_when_the_slack_is_small` in `testing/simulator/src/tests/`, and `saved_blocks_count_toward_the_size_limit` in `crates/store/tests/store/room.rs`.
