# Blocks that wait for an earlier one can take a store past its bound on disk

Open.

## How it showed

In seed 1000000000314 the folder passed the simulator's bound by at most 1%. Half of it was the file `blocks`, 193 kB beside a slack of 142 kB.

## Cause

The engine limits the blocks that it fetches ahead by its checkpoint limit, and knows nothing of the store's slack. The simulator shrinks the two
independently. A real node fetches at most 8 MiB ahead and has a slack of 128 MiB, and this has not been seen on one.

## Fix

None. The limit on those blocks could follow from the slack. That would change nothing for a real node, and the course of many seeds.

## Cost

None.

## Test

`known_issue_saved_blocks_keep_within_the_bound_on_disk_when_the_slack_is_small` in `testing/simulator/src/tests.rs`.
