# After a restart, a shorter branch of the same second was taken for a source that lags

Fixed. Found by the outside check, whose story `lists-random` then excused it. That excuse is gone.

## How it showed

Reads stopped until a later block, and the node said that its sound source had fallen behind.

## Cause

The new head was compared only with the headers that had come since the start, and it was below all of those.

## Fix

It is compared with the store's roots too. If the node does not know its own block of that number, nothing tells the two cases apart.
Reads then wait for the next block, and the source is blamed only if none comes in four root intervals.

## Cost

None.

## Test

`a_shorter_branch_of_the_same_second_is_followed_around_a_restart` in `crates/node/tests/cli/source_faults/late_heads.rs`, and `lists-random`.
