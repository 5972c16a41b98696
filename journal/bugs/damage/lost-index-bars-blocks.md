# Losing only the snapshot barred the way back by blocks

Fixed. Found by a tester who followed up other testers' leads.

## How it showed

A node had given up its root in a heal. After `index` was deleted, it refused the blocks since that root, though no record was lost.

## Cause

A repair noted lost records in every store that was not complete. So did mending, for code that nothing named.

## Fix

Both note that only if the root or the debts differ from those of the last commit.

## Cost

None.

## Test

`the_loss_of_the_snapshot_is_no_loss_of_records_to_a_store_that_has_given_up_its_base`, in `crates/store/tests/store/damaged_heals.rs`.
