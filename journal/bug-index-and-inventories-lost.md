# The loss of the snapshot and of every inventory costs the root

Open, if all three are lost, which takes damage to three files before the scrub has found any. It is fixed for any two of them.

## How it showed

On the simulated disk, `index` was removed and a bit was flipped in each inventory. In all of 12 chains of 60 blocks, the repair after some block left the store without a root. That is reported, no read is wrong, and a heal
mends it. With no peer the node stays syncing.

## Cause

Cleaning removes the record that deleted a page, while the page may stay in an older file. Only the snapshot and the inventory say that it is dead. Without them it comes back wherever its path is now empty.

## Fix

Each snapshot now writes a spare inventory of the pages, so one more damaged record does not matter. At first the two lay side by side, and one file or sector could take both: that cost the root
after 12 of 40 blocks in the test. Now the spare one has a file to itself, which cleaning leaves alone, and the other begins the next file.
The scrub reads all three, and replaces them when it finds one damaged or the spare one's file missing.
That file has no live records, so an opening does not notice if it is a twin's. Its header therefore cannot end the file before it short of a record that the inventory lists.

With all of them gone, no record tells a dead page from a live one. The root's hash does, but only for a whole choice of pages, and any set of the older pages can be the dead ones.
In those chains up to five storage trees and the accounts had some at once. Keeping the records that delete pages does not help either: a page also dies when its parent is merged, split again and cleaned away.
So cleaning would have to write a list of the empty paths, which is an inventory again, and can be lost in the same way.

## Cost

Format 10. A snapshot writes a few more bytes to the log for each page, and the reserve has four more for each. It also begins two files, with their syncs.

## Test

`the_loss_of_the_snapshot_and_of_the_last_inventory_does_not_cost_the_root`, `the_loss_of_the_snapshot_and_of_all_inventories_in_one_file_does_not_cost_the_root` and `known_issue_the_loss_of_the_snapshot_and_of_every_inventory_does_not_cost_the_root`, in `crates/store/tests/store/snapshots.rs`.
