# A storage root that was wrong in memory outlasted the doubt

Fixed.

## How it showed

It was found by reading. If a bit flips in the engine's copy of a debt's storage root, every honest answer for that tree is a lie.

## Cause

[Doubt](../../doubting-ourselves.md) had the account confirmed again. But a pass compares the store's account, finds it equal, and confirms the engine's copy unread.
So the node asked by the same root until the account changed or the node was restarted.

## Fix

After a doubt the store reports all its debts again (`Change::ReadDebts`). A flip in the store's own copy is [another bug](wrong-debt-never-doubted.md).

## Cost

One copy of the debts for each doubt, of which there are at most three until the store is complete.

## Test

`a_storage_root_that_is_wrong_in_our_memory_is_read_again_after_a_doubt` in `crates/sync/src/snap/doubt.rs`.
