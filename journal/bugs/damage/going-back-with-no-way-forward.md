# A repair cut off sound pages that no saved block could bring back

Fixed. Found by a tester of the operator's tools. No release had it.

## How it showed

Two nodes were restored from backups of block 12, each with one bad sector, in different pages. One had last confirmed block 1. Its repair went back there, and its log fell from 2.2 MB to 8 kB.
The state of block 12 was then on neither disk.

## Cause

`Reach::of` took a last header without a saved block for a heal, and allowed any root since the last confirmation. A backup has that floor and no blocks.
`leads_to_a_root` then accepted any whole earlier root, and did not ask whether anything led on from it. So a saved block that does not give its root had the same effect.

## Fix

An earlier state counts only if the saved blocks give the last header's root from it. The one exception is a heal whose declaration has no commit left, which is rolled back like any unfinished one.
That takes a block log which has the block of the root under it, and so shows that it was a heal.

## Cost

A lone node with a bad sector in the middle of a finished heal needed a peer or a backup, as in 0.2.0, until [a repair could keep both states](middle-of-a-heal.md).

## Test

`a_store_that_has_a_floor_and_no_blocks_cuts_nothing_off` and `nor_does_one_whose_saved_block_does_not_give_its_root`, in `crates/store/tests/store/damaged_heals.rs`.
