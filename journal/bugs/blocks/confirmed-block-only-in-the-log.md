# The loss of the mark and of the last files could take a node back behind a confirmed block

Overturned in part by [the block log](../../block-log.md), which also records what a node has only followed. Fixed.

## How it showed

Without `mark`, nothing in the log shows that it had more files. The file `submitted` then knows better: the node reads at no earlier root, and `block` and `backup` refuse. But three confirmations left nothing there:
of a block that the node had already passed, of one that it had begun to heal from, and of one for which the disk had no room. After that double fault such a node only warned, and `block` would have had the number signed twice.

## Cause

The file was kept to pass a block on, and was written only where that was needed and possible.

## Fix

No block is confirmed until it, or a later one, is in `submitted`. If the disk has no room for the block, its header is saved alone. If it has none for that either, the validator is told to submit again.

What the node had only followed, and confirmed to nobody, it fetches again. It says that the mark was lost, and answers nobody until it has caught up. Any record of that would be one more file that can be lost with
the others, after which the folder is exactly that of an earlier moment.

## Cost

Each first confirmation of an earlier block writes that file. A disk that is full to the last block confirms nothing.

## Test

The two tests in `crates/sync/tests/traps/losses.rs` whose names end in `is_not_forgotten_with_the_end_of_the_log`.
