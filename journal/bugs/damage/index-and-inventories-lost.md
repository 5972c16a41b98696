# The loss of the snapshot and of both inventories costs the root

Overturned: [live records name the holes](../../holes-named-by-live-records.md), and only a folder of format 10 still needs the search. The code and tests named below are those of `c6ddbc0f`.

## How it showed

On the simulated disk, `index` was removed and a bit was flipped in each inventory. In all of 12 chains of 60 blocks, the repair after some block left the store without a root. That is reported, no read is wrong, and a heal
mends it. With no peer the node stays syncing.

## Cause

Cleaning removes the record that deleted a page, while the page may stay in an older file. Only the snapshot and the inventory say that it is dead. Without them it comes back wherever its path is now empty.

## Fix

Each snapshot writes a spare inventory of the pages, so one more damaged record does not matter. At first the two lay side by side, and one file or sector could take both: that cost the root
after 12 of 40 blocks in the test. Now the spare one has a file to itself, which cleaning leaves alone, and the other begins the next file.
The scrub reads all three, and replaces them when it finds one damaged or the spare one's file missing.
That file has no live records, so an opening does not notice if it is a twin's. Its header therefore cannot end the file before it short of a record that the inventory lists.

With all three gone, a repair goes by the hashes (`recovery/deleted.rs`). The last commit has the root of the accounts, and each account that of its storage, so the trees are settled one at a time:

- A tree whose account is gone, names no storage or has all of its slots inline is dropped whole. Where keys are hashes, that is nearly the only way for a page to be left under an empty path.
- In any other tree, only a page from before the last missing file can be dead. Choices among those are tried, the smallest first, until the rest has the tree's root.

The 12 chains were repaired after every tenth block, and all 72 repairs found the root. 51 trees had dead pages, up to 9 each, and no search took more than 2,375 tries.

**What is left.** A hash says only whether a whole choice is right, so k dead pages among n old ones take about n choose k tries. The search stops after a million for a tree, or [sooner in a deep one](search-takes-minutes.md). It finds 2 dead pages
among 256, and not 8, which would take some 10^14. It takes chosen keys, or a block that deletes whole ranges, to empty pages of a tree that lives on.

| not chosen | why |
|---|---|
| cleaning keeps the records that delete | It does not know which files still have a page under one. Cut down to the paths that are empty now, they are a third inventory, and the same fault can take that. |
| each page names the empty paths beside it | A deletion would have to write a neighbour again, and every write of every page carry the list. That changes the hottest path, for a case that takes three faults and such keys. |

## Cost

Format 10. A snapshot writes a few more bytes to the log for each page, and the reserve has four more for each. It also begins two files, with their syncs.
A repair with no snapshot and a file missing after its last inventory reads the accounts once more, and a search that fails takes it several seconds.

## Test

In `crates/store/tests/store/snapshots.rs`: the five tests named `the_loss_of_the_snapshot_and_of_…`, `the_hashes_tell_which_two_of_hundreds_of_old_pages_were_deleted`,
and `known_issue_the_hashes_tell_which_eight_of_hundreds_of_old_pages_were_deleted`, which is expected to fail.
