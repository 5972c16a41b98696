# Live records name the holes

## Problem

With [deletions in the log](deletions-in-the-log.md), a store could still lose its root though every live page and the last commit were sound. It took a flipped bit in `index` and in each copy of the deletions, and eight emptied pages
among 256. More copies only move the limit: whatever says that a page is dead can be lost, unless the root needs it anyway.

## Options

Only the last row was built.

| | |
|---|---|
| Each commit has a sketch of the live places, from which the dead ones are solved. | A sketch of fixed size finds a fixed number of pages, so the same bug comes back with a larger deletion. |
| Each commit has all the empty paths. | Chosen keys make that megabytes, in every write. |
| A set of the places that were emptied, which their neighbours inherit. | A page that is merged and split again leaves a hole that nobody emptied, and an older page may lie there. The set would be new state in the snapshot, too. |
| Every page names the empty paths beside it. | The planner makes a record before it knows what the write leaves of the branches above. |
| **The newest record under a branch names that branch's holes.** | No state. A write that replaces that record is under the same branch, and takes over. |

The writer adds the holes after the plan, to the few records that need them. It looks only at trees that have a hole or whose pages are split, merged, made or dropped, so an ordinary block pays a look-up in a small set for each page.

The empty paths have left the deletions record, and a tree that gets pages again is no longer cleared first, which took 4 KiB of padding.

## Wrong guesses

- **That naming the empty paths beside a page would change the hottest path.** Two earlier entries turned it down for that. One record for each branch is enough, and most branches have no hole.
- **That a delta which is written again for a hole need only name that one.** It replaces a record that may name holes further down. The fuzzer found it in its second seed.

## What is left

A folder that `c6ddbc0f` wrote, and that loses `index` and both inventories before this version has maintained it once. Its dead pages are byte for byte what they were when they were live, and cleaning has removed the clear records.
The only bytes that depend on which pages were deleted are the tree's root hash, the hashes above it, and the flat size, which is one sum. A hash says only whether a whole choice is right. In `aged` there are 235 choose 15 choices, about 10^23.
So the search stays for such folders. It finds a few dead pages, or one run of neighbours, which is what a deleted range leaves. `aged` has four such runs. The released program loses the same roots. It is reported, no read is wrong, and a peer or a backup brings the root back.
When it fails, no page of that tree is dropped, and the repair names the tree and says that it needs one of those.

That count holds only if the inventories are gone. The test had flipped one bit of each, which left nearly all of both on the disk. So a search that fails now reads what the last two seem to list, though they fail their checksums,
and searches again near that choice. The root judges, as before. That costs a scan of the log and a second search, in a repair that would have failed.
It does not help where both have lost their first bytes, or the same long stretch, or where a flipped bit in each shifts the many places after it in one file.
`one_that_has_lost_its_snapshot_and_a_bit_of_each_inventory_keeps_its_root` is the old case, and the known issue now erases both.

[Going back to an earlier state](one-recovery.md) was tried on `aged` later. The saved blocks do remove dead pages if they reach back to the deletions, but `aged` has none.
Its log leads to a root at block 2, and the store may not go there: that would cut off the only copy of blocks 3 and 4. For block 4 the count above stands, so no fix is possible.

## Test

`the_hashes_tell_which_eight_of_hundreds_of_old_pages_were_deleted` failed before. `the_root_outlasts_the_snapshot_and_every_copy_of_a_deletion` also loses every clear record, while holes come and go.
The fuzzer loses `index` after every opening, and now has only the holes to go by.
