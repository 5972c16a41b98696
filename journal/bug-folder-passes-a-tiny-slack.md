# A state of many small pages can take the folder past its limit

Open.

## How it showed

In seed 2000105081364 a validator's node had files of 808,732 bytes, where 805,277 are allowed. Its slack is 142 kB, and that of a real node 128 MiB.
That was only the moment at which the simulator looked. Three blocks earlier the folder had 917 kB, at the end of a snapshot.

Seed 2000106001796 has pages as small, and 697 kB where 510 are allowed, while a dozen blocks are submitted in a row. That one has not been traced.

## Cause

Neither the submitted block nor the saved ones, which took 8 kB. The store knew that it was over its limit, had given up all that earlier roots kept, and had little left to clean.

Each page costs a fixed amount beside its leaves, and the limit has only half of the flat size for that. A snapshot takes 70 to 80 bytes for a page, and just before the next one is done
the folder pays that four to five times:

| | in the seed, at its largest |
|---|--:|
| live records: about 900 pages, of 540 bytes on average, for a flat size of 417 kB | 501 kB |
| the last snapshot | 67 kB |
| the next one | 65 kB |
| the reserve, which holds room for yet another, reckoned at 100 to 150 bytes a page | 106 kB |
| garbage since the last snapshot, which stays until the next, and that is not begun for less than its own size | 117 kB |
| garbage that is not worth moving, the mark and the saved blocks | 61 kB |

The rules that [keep pages large enough](bug-folder-passes-its-limit.md) go by shares of the page size, while that cost is fixed. The seed's pages are split at 4,000 bytes, and cannot bear it.
With 8,000 or more the seed passes, and with 16,000 or more the store stays within its own count of the limit at every step.

**At real sizes** it probably can happen too, in a state of several gigabytes that is nearly all pages of just over 1 KiB. Those are left when a tree has been split and has then shrunk to just
above the 16 KiB at which it is merged. Any keys will do. With pages of the real size, values of one byte and small blocks of uniform changes:

| slots left of 1,000 in each tree | flat size | slack | largest folder, less the slack, over the flat size |
|---|--:|--:|--:|
| 480 | 8 MB | 100 kB | **1.56** |
| 480 | 48 MB | 1 MiB | **1.54** |
| 600 | 60 MB | 1 MiB | **1.502**, while it grew |
| 465, which are merged; or 1,000 | 46 MB; 66 MB | 1 MiB | within the limit |
| 480, with all options as in a real node | up to 3.8 GB | 128 MiB | within the limit; 1.48 when it was nearest, 38 MB below |

The last run did not finish. It had made half a change for each page, where the second needed one and a half to reach its largest. So the real slack has not been seen to be passed.
At 1.56 it would be from a flat size of about 2.3 GB on, and the 128 MiB that the advised disk has beyond the limit would be used up from twice that.

## Fix

None yet. These were tried, and none was kept:

| | the seed | 48 MB in real pages, 1.7 MB over |
|---|---|---|
| repacking waits while a snapshot is written | fails | the same |
| the reserve is given up while a snapshot is written | fails | 0.14 MB over |
| both | fails | 0.14 MB over |
| no repacking | fails | not run |
| no reserve at all | passes, but is 49 kB over the store's own count of the limit | not run |

The last two would undo other fixes. The second gains most, but would have to show that a disk which fills during a snapshot can still be cleaned and repaired.

What is left to try is that, together with a reserve that goes by the real size of a snapshot, and with larger least pages: merging at 24 KiB, and a higher size for tiny pages.
Trees of 720 slots, which are about that large, stayed within the limit. That changes how often pages are split and merged, and [how large chosen keys can make one](bug-chosen-keys-make-blocks-slow.md).
For the seed, the least size of a page would also have to be a number of bytes, and not a share.

## Cost

None.

## Test

`known_issue_a_validators_node_that_heals_keeps_within_a_slack_of_140_kilobytes` in `testing/simulator/src/tests.rs`, and with pages of the real size
`known_issue_trees_that_are_just_too_large_to_merge_keep_within_the_size_limit_under_small_blocks` in `crates/store/tests/store/room.rs`.
