# A repair without inventories left the flat size too small

Fixed. Since [deletions are kept in the log](../../deletions-in-the-log.md), the search runs before the pages are counted, and nothing is taken off.

## How it showed

After [the loss of the snapshot and of every inventory](../damage/index-and-inventories-lost.md), a repair found the root again. The store then said that it had 263,353 bytes, and had 263,514.
The size limit goes by that figure, and the error is as large as the trees that had been deleted.

## Cause

Deleted trees came back and were dropped as orphans. Their size was taken off that of the last commit, which had never counted them.

## Fix

Such a repair goes by the size of what it has read, less the pages that the hashes show to be deleted.

## Cost

It reads those pages once more.

## Test

`the_loss_of_the_snapshot_and_of_every_inventory_does_not_cost_the_root` in `crates/store/tests/store/snapshots.rs` compares the size too.
