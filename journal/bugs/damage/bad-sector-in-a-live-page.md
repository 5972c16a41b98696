# One bad sector in a live page costs the root

Partly fixed. Found by a review.

## How it showed

A node with no peer and no backup does not get its confirmed state back.

## Cause

The store has one copy of each leaf, and a block has only the leaves that it changes.

## Fix

A page now [comes back](../../one-recovery.md) if it was written within the saved blocks, and compaction has not removed what it replaced. That holds also once a snapshot has hidden the older record.

An older page has leaves that are nowhere else on the disk, and its hash does not give them back. No recovery can fix that. Only writing more could: a second copy does not fit the size limit of 1.5 times the state. A sector of parity for each stretch of the log would fit. It was not built: it is a new format for every write, and does not outlast a run of bad sectors or a lost file.

## Cost

See the decision.

## Test

`nor_does_one_once_a_snapshot_has_followed_them`, and for what is left `known_issue_no_sector_that_is_older_than_the_saved_blocks_costs_the_root`, in `crates/store/tests/store/last_writes.rs`.
