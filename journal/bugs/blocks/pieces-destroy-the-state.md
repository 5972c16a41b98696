# A block in pieces destroyed the confirmed state before it

Fixed. The fix below has since been replaced, in part or whole, by [checking the root before the write](../../root-before-the-write.md): no block is on trial any more.

## How it showed

Block 1 was confirmed. Block 2 was written in pieces and got an error: the disk filled, its root was wrong, or the node was killed. Afterwards no complete root was on the disk.

## Cause

The pieces were made final before the root was compared: by the cleaning of a full disk, and whenever their undo data cost the held roots. A repair or a mending did the same.

## Fix

The pieces of a submitted block are on trial. They stay provisional whatever becomes of the held roots, and an opening or a repair cuts them off the log. Their files can be removed even from a full disk. See [where a store stands](../../where-a-store-stands.md).

## Cost

A submitted block in pieces needs room for all of its writes at once, and is not taken without it. The disk format changed.

## Test

`a_disk_that_fills_during_the_pieces_leaves_the_state_before_them` in `crates/sync/tests/traps/all_or_nothing.rs`. All of `crates/store/tests/store/rollbacks.rs`, which crashes, fails and damages every step.

The first case waited for the disk to fill, which it no longer does: the block is refused for lack of room. With that wait taken out, block 1 is whole afterwards, at small and at default settings.
Since a delta can reshape its page that block fits, and is taken and whole. So is one that also deletes a seventh of the slots of most contracts.
With 30 MB of room in place of 90, that one is refused, and block 1 is whole. The old code loses block 1 in all of these.
