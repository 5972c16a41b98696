# A store that lost the snapshot of its repair could hold a root with wrong slots

Fixed. The fix below has since been replaced, in part or whole, by [deletions in the log](../../deletions-in-the-log.md): only format 10 has inventories.

## How it showed

It was found by reading, and then shown on the simulated disk. A repair dropped a page of slots, and the store healed to a root that has no slots there. Then `index` was lost, and the page could
be read again, as after a fault in a cable or in the memory. The store opened without a word, held that root, and read the old slots.

## Cause

A repair writes what it has dropped, and the debts that follow, only into its snapshot. While no file has been cleaned away, an opening that finds no snapshot replays the whole log, and
compares only the root of the accounts. If it met no damage, it so undid the repair. An older `index` in the place of the repair's did the same.

## Fix

An opening that passes the inventory of a repair has not loaded that repair's snapshot, and says that the store is damaged. The next repair goes by the last inventory, and works out every debt again.
The scrub has a snapshot replaced whenever one that was there is gone.

## Cost

None, but for that repair.

## Test

- `a_page_that_a_repair_has_dropped_does_not_come_back_unnoticed_when_the_snapshot_is_lost`
- `a_snapshot_that_is_lost_under_an_open_store_is_replaced_though_no_file_has_been_cleaned`
