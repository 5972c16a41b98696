# A short disk dropped the blocks that were being applied again

Fixed. Found by a developer who followed a lead of a tester of the operator's tools.

## How it showed

A validator's store lost a delta, and began to apply its saved blocks again in several writes, on a disk with little room. After a crash between those writes it had no root, and no longer had the blocks.

## Cause

Maintenance runs between the writes. When room is short it cuts the block log down to 16 MiB, but a recovery uses up to 32 MiB of blocks. The older ones were then only in memory.
Only the compaction of a full disk knew that a damaged store needs its old blocks.

## Fix

One function shrinks the block log for maintenance, and it keeps all that a recovery can use while records are lost.

## Cost

Up to 32 MiB of old blocks stay until the node has a root again.

## Test

`a_short_disk_keeps_the_blocks_that_are_being_applied_again_wherever_that_crashes` in `crates/store/tests/store/last_writes.rs`.
