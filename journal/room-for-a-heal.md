# Room for a heal

## The problem

A node with 376 MiB of state and 60 GB free lost the root that it had confirmed to a heal of 7% of its slots. A heal gave up the last complete root
as soon as the folder neared its size limit, and garbage counted. [We had said](bugs/room/heal-without-room.md) that no fix was possible. That argument
assumes unrelated states and a full disk, and neither was so.

## The order of the promises

The root now outranks the limit. Only a disk that is too small costs it, and on a node that has confirmed a block only with `--give-up-root N`.
The flag names the block, so one that stays in a configuration file lets no later root go. Deleting `state/` was the way that needed no new flag,
but it costs the floor and a whole join.

Garbage in the root's files can be cleaned only before the heal, when its size is not known. Cleaning everything before each heal would rewrite a large store after
every restart of a node that follows by healing. So the store reckons 8 MiB, the largest block, for each block up to the first pivot.

With only that, the heal above kept its root, and ended at 620 MiB of a limit of 692.

## Where the bytes went

`crates/store/tests/store/heal_bytes.rs` heals a quarter of the slots of 8 MB, with pages of the real size and a slack of 100 kB. The figures are the largest
folder, less the slack, over the flat size; the limit is 1.5. Each cell has one pass by diffs / one by nodes, with inserts and deletes / four passes by nodes.
These stores were imported, and their two large files made cleaning begin early.

| slots of a tree, bytes of a value | clean | before | deltas only | pinned base only | both, deltas up to half a page | both, up to a whole page |
|---|--:|---|---|---|---|---|
| 1, 32 | 1.08 | 3.28 / 3.32 / 4.56 | 2.18 / 2.09 / 3.27 | 2.34 / 2.29 / 2.31 | 1.42 / 1.36 / 1.37 | 1.40 / 1.36 / 1.40 |
| 4, 32 | 1.09 | 3.27 / 4.08 / 6.25 | 2.03 / 2.57 / 4.74 | 2.37 / 2.37 / 2.38 | 1.94 / 1.52 / 1.52 | 1.53 / 1.48 / 1.49 |
| 55, 32 | 1.06 | 2.70 / 2.92 / 4.21 | 1.65 / 1.99 / 3.70 | 2.61 / 2.34 / 2.30 | 1.51 / 1.33 / 1.37 | 1.53 / 1.34 / 1.37 |
| 300, 2 | 1.12 | 2.37 / 2.90 / 4.19 | 1.77 / 2.23 / 3.58 | 2.38 / 2.51 / 2.55 | 1.50 / 1.49 / 1.47 | 1.50 / 1.49 / 1.48 |
| 125,000, 32 | 1.14 | 3.08 / 2.94 / 4.34 | 1.69 / 1.97 / 3.26 | 2.47 / 2.49 / 2.50 | 1.49 / 1.45 / 1.45 | 1.49 / 1.45 / 1.47 |
| 235,000, 2 | 1.29 | 3.07 / 4.13 / 6.00 | 2.02 / 2.91 / 4.81 | 2.87 / 2.85 / 2.86 | 1.90 / 2.12 / 2.10 | 1.90 / 2.14 / 2.10 |

There were two causes, and neither fix is enough alone:

- Nearly every page fell due for a rewrite, which is a whole second state. A large heal now has the sparing layout.
- Each write repeats the deltas of its pages, and its commit lists the debts. By nodes, a page is written to several times in one pass. All that is garbage, and none could be cleaned.

Trees of 55 slots left their accounts' pages, since replaced slots count as new ones there. A sparing write now keeps a tree inline up to at least one and a half times the usual size, and not one.
With writes cut to scale, that took the heal by diffs from 1.50 to 1.41. The test now builds its stores by blocks, so cleaning begins only near the limit, and its 13 cases reach 1.45 to 1.49.

## Cleaning under a heal

| option | why not |
|---|---|
| One delta for a page, which is not written again | Not built. A second pass touches every page, so it needs chains of deltas: more index, and more reads for each leaf. |
| Write the heal's live records again, then drop its files | Not built. For a moment it has the deltas twice, 0.3 of the flat size each. |
| Clean provisional files one by one | Not built. Replay could no longer tell a cleaned file from a lost one, and the debts are only in the commits. |
| Pin the base, and make the heal final | Chosen. The base is the log up to a position and the snapshot of that time, as a backup is. Cleaning, snapshots and replay of the heal are those of a join. |

The base is pinned only once the held roots have gone and room is short. So a join, a follower and a heal of under 64 MiB write what they did.

With real processes, on 220,000 trees of 55 slots, of which 14 changed in each: the flat size is 753 MiB, the limit 1,257, and ordinary blocks had left the folder at 913.

| heal | largest folder | written in all |
|---|--:|--:|
| by diffs | 1,197 MiB | 1,064 MiB |
| with `--plain-snap` | 1,193 MiB | 1,398 MiB |

The rewrites are only put off. After the heal by diffs, ten blocks of 2,000 scattered changes wrote 685 MiB, cleaning included, against 20 MiB on the node that had applied every block.
That lasts until each page has been written once.

## What failed

- A repair took a pinned base for lost, as it does any under final writes. The test that harms each file of the heal found that.
- Nothing read `base.index` until it was needed, so rot in it would have stopped every command, and no start would have repaired it. The fuzzer found that. An opening now opens the base too.
- The loss of `base.index` alone gave up a confirmed root whose pages were all sound, though an empty one did not. A whole log shows that the pin still stands, so that is now damage like any other.
- A node that gave up its root on a disk of 1,020 MiB stuck at 956: the deltas that were to save room had taken it, and only a complete store was repacked. On a short disk,
  a store without its base now cleans the files whose pages have the most deltas. That node then finishes, at 903 MiB.

## What is left

- A store that takes much more than its flat size when clean has no room for a quarter: 1.25 of pages and 0.4 of deltas in the last row. It passes the limit and keeps its root.
  The test is `known_issue_such_a_heal_fits_beside_full_pages_of_short_values`. With four slots to a tree, two thirds of the accounts change too, and the heal by diffs takes 1.52.
- No scrub reads the pages that only a pinned base needs, as none did for a base that was no longer held. A read of a bad one fails.
- The cleaning before a heal is one job of the writer. The heal's first leaves wait for it. A stop [no longer does](bugs/room/stop-waits-for-compaction.md).

### The last row

We had blamed small pages. Measuring showed the opposite: most of those pages are just short of a split. Each has about 900 slots in 256 small subtrees, whose hashes add over a quarter to the page, and two thirds to its delta.
The flat size is 7.99 MB, and the limit 12.09.

| tried | pages | deltas | largest folder | a change in an ordinary block |
|---|--:|--:|--:|--:|
| as it is | 9.97 MB | 3.38 MB | 15.35 MB | 51 µs |
| compacting hard though the heal cannot fit | 9.97 MB | 3.38 MB | 14.01 MB | 53 µs |
| no hashes in a page where they take over an eighth | 7.85 MB | 2.11 MB | 11.76 MB | 171 µs |

The times are from one run each, on a busy machine. The last way fits, and was not kept: every block on such a state would take three times as long, so that a rare heal need not borrow room. Nor would it help the pages that are written already.

Two more were not built. A delta that names its keys by their place, and has no hashes, would fit, but each read of its page would hash most of it. Subtrees of 64 leaves would fit at little cost to a block, but 32 is also the size that verifying and packing a range go by.
Any of these only moves the share that fits. Two states that differ in every leaf take twice the flat size.
