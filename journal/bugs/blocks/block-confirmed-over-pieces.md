# After a kill in the pieces, another block was confirmed whose state was nowhere

Fixed. The fix below has since been replaced, in part or whole, by [checking the root before the write](../../root-before-the-write.md): no block is on trial any more.

## How it showed

A node was killed in a large block 2. A small block 2 was made in its place and confirmed, and the node never became synced.

## Cause

The opening resumed the pieces. The new block was replayed over them, and its mismatch was taken for an unfinished heal.

## Fix

An opening takes back pieces that are on trial, and no block is confirmed before its root has matched. See [where a store stands](../../where-a-store-stands.md).

## Cost

None.

## Test

`after_a_kill_at_any_point_of_the_pieces_another_block_for_that_number_is_confirmed_and_whole` in `crates/sync/tests/traps/all_or_nothing.rs`.

The script that first showed it no longer runs: its block [now writes little](../room/block-rewrites-every-page.md), so there is no moment for the kill. With five new slots for each contract, and a kill at each of
several points, it runs again. It finds nothing, and still fails on the old code.
