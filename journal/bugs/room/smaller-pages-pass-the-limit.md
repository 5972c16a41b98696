# A store with smaller pages than any node uses can pass its limit

Open. A node's pages are split at 32 KiB, and no setting changes that. Tests and the simulator choose smaller ones, to give a small state the shape of a large one.

## How it showed

In seed 2000105081364, whose pages are split at 4,000 bytes, a validator's node has more in its files than its limit allows. Its slack is 142 kB, and that of a real node 128 MiB.
Tracing it led to [a bug at the real page size](folder-passes-a-tiny-slack.md), which is fixed. The seed still fails.

With a slack of 100 kB, values of one byte and small blocks:

| pages are split at | state | flat size | largest folder, less the slack, over the flat size |
|--:|---|--:|--:|
| 4,000 | 300 trees of 130 slots | 1.3 MB | 2.64 |
| 16,000 | 600 trees that shrank from 1,000 slots to 360 | 7.2 MB | 1.65 |

## Cause

Each page costs a fixed amount beside its leaves: its heading, and its part of two snapshots, of the reserve and of the garbage that waits for a snapshot. The rules that keep pages large enough
to bear that go by shares of the page size. At 32 KiB they keep an average of 1.5 KiB, which is enough. At 16,000 they keep 750 bytes, and at 4,000 under 200.

## Fix

None. These were built, and not kept:

- A store that is set to smaller pages lays them out at the usual size while it has more of them than its limit can pay for. The seed then passes, and the state with pages of 16,000 is still
  26 kB over while it grows. But that rule does nothing in a node. All it does is to change the page size of a test that would fail, which is no fix.
- The same, much sooner. Both then pass, for no better reason, and with pages of 8,000 a heal gave up the last root sooner.
- A least page size in bytes wherever the slack is small. The seed passes, but that too changes only tests, and leaves few small pages in those of a tight disk.
- No reserve at all. The seed passes, but a full disk could no longer be cleaned.

The seed still failed if repacking waited while a snapshot was written, if the reserve was given up meanwhile, and with a smaller reserve and more frequent snapshots.

Tracing six such seeds later showed [two faults that a node has too](snapshot-passes-the-limit.md). With those fixed, four of the seeds keep the limit in all of 8 draws each.
The other two cannot, whatever the schedule:

| seed | flat size | limit | live records | snapshot | live records and two snapshots |
|---|--:|--:|--:|--:|--:|
| 403803610, second draw | 1,473,923 | 2,396,073 | 1,840,529 | 310,549 | 2,461,627 |
| 2000105081364 | 543,832 | 956,672 | 653,912 | 86,542 | 826,996 |

The first has 4,156 pages and codes of 350 bytes each, and is over its limit with no garbage and no reserve. The second has 130 kB left for its block log, its next writes, a file that is being moved,
and the 87 kB of garbage that a snapshot must free to be worth writing. Only fewer pages would help either, and a node's page size is what gives those.

## Cost

None.

## Test

`known_issue_pages_smaller_than_a_nodes_keep_those_folders_within_their_limit` in `testing/simulator/src/tests/`.

Seeds 403799912, 403803610 and 403806786 have pages of 4,000 bytes too. When they failed, the snapshot, its draft and the reserve took 31%, 28% and 22% of the folder.

`pages_of_a_nodes_size_keep_those_folders_within_their_limit` runs all these seeds as a node would.
