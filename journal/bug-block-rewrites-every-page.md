# A small block of chosen keys has every page written again

Open.

## How it showed

A block of 3 MB took 7.6 s on a state of 1.9 GB ([the measurement](attacking-the-bound.md#a-small-block-that-rewrites-every-page)). Only the validators bound how often one comes.

## Cause

A page is written again when one of its small subtrees appears, since a delta cannot say that.

## Fix

None yet. Such a block [no longer fills the disk](bug-one-write-fills-the-disk.md), and [a heal past it](bug-heal-in-one-write.md) no longer passes the memory, so it only slows a node.
Deltas that can add a subtree would be another format of pages, and were not tried.

## Cost

None.

## Test

`known_issue_what_a_block_writes_is_in_proportion_to_its_size` in `crates/store/tests/store/room.rs`.
