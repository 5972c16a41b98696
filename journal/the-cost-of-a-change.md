# The cost of a change

**Status: partly overturned** by [Joining a heavy chain](joining-a-heavy-chain.md): small blocks use one core again, and cleaning has files of its own.

## Problem

A follower took 24 to 28 µs of processor time for a change, and over 50 in large blocks. A node that was behind merged its blocks, and so became slower still. The aims were 10 µs, 150,000 changes a second
on four cores with cleaning, and 1.2 reads of 6 kB with nothing cached. **None of the three is met.** What has gone is the price of large and merged blocks.

## How it was measured

`testing/lab/examples/following.rs` applies recorded blocks through `Store::apply`, and each must give the root that the earlier code gave. The state has 50 million leaves, and a block 10,000 changes, unless it says otherwise. It had four cores
and lay in a tmpfs. The machine was shared, at a load of 60 to 700, and the same work took up to half as long again from one run to the next. So the bytes are exact, and a difference in time of under a fifth shows nothing.

## What each change gave

| change | before | after |
|---|---|---|
| The allocator keeps its memory up to a size of block that grows with `--memory`. Timed on whole nodes in an earlier prototype, and not again. | 40 to 53 µs | 24 to 32, for 64 to 138 MiB |
| All cores from 256 pages, and not 4,096. The same prototype, with blocks of 2,000. | 42,000 and 50,000 a second | 101,000 and 102,000 |
| **One plan over all portions**, for 100,000 changes in one run. Three runs each, alternately. | 48, 60 and 63 µs; 22,000 to 29,000 a second | 15, 17 and 18 µs; 117,000 to 147,000 |
| `root_after` on all cores, for what is still written in pieces. 60,000 changes. | 20,000 a second | 33,000 |
| Chunks of three times as many pages, reused buffers, untouched changes of a delta copied as runs, no look-up of unchanged code, inline slots compared only where their bytes differ. Together, three runs each. | 25, 27 and 28 µs | 21, 27 and 29: within the noise |
| Cleaning on all cores. | | Not timed by itself. Moving pages was 6% of the processor time. |

A run of more than one portion had been read and hashed three times: for its root, for its size, and to write it. Now each portion ends with a page of accounts, so the portions' results can be joined, and the branches above are hashed once.
A run that would not fit even so is cut between blocks. Longer runs are cheaper, since they change the busy pages once: 1, 6, 10 and 20 blocks read 16.6, 11.6, 9.8 and 7.1 kB for a change.

## Where it stands

| | µs | changes a second | written for each |
|---|--:|--:|--:|
| single blocks, before cleaning begins | 21 to 30 | 68,000 to 99,000 | 0.5 to 1.0 kB |
| the same, with cleaning | 34 to 38 | 50,000 to 68,000 | 1.5 to 3.2 kB |
| runs of six, before cleaning | 13 to 17 | 123,000 to 157,000 | 0.4 to 0.8 kB |
| the same, with cleaning | 19 to 29 | 67,000 to 105,000 | 1.3 to 1.8 kB |
| the same with uniform changes, half of them inserts and deletes | 31 | 56,000 to 57,000 | 2.0 to 2.3 kB |
| single blocks on the shared disk, with nothing cached (an earlier build) | 55 to 57 | 22,000 to 28,000 | 1.2 to 1.6 reads, of 21 kB in all |

On that disk, cached and with cleaning, an earlier build made 38,000 to 63,000 a second, and used 1.4 to 2 cores: the writer waits for each write and its sync.

The profile is flat. Reading and checking records is 23 to 31%, hashing about 20%, writing 4 to 8%, and the rest is decoding, comparing and allocating, in pieces of under 5%.

| leaves | opening | memory then | µs a change, before cleaning | read |
|---|--:|--:|--:|--:|
| 3 million, blocks of 625 | 0.01 s | 9 MB | 31 | 18.5 kB |
| 50 million | 0.13 to 0.25 s | 33 MB | 21 to 30 | 16.6 kB |
| 120 million | 0.86 s | 120 MB | 29 | 8.5 kB |

The index grows in steps, when all pages of a depth split, and the pages are then smaller.

## What failed

| | |
|---|---|
| Reading only a page's table and one small subtree. Not built, since it needs a new form of page. | From the page cache, one read of 13.5 kB took 3.3 to 3.6 µs, and the two small ones 2.8 to 3.0. With nothing cached they would be two reads for one. One read of 1.5 kB took 1.7 to 1.9 µs, but needs all tables in memory, at about 5 bytes a leaf. |
| Cleaning written and synced by a thread of its own, while the next block is planned | 48,000 a second for 38,000 to 42,000, on the disk. But it leaves bytes unsynced while a root is held, which the simulator's check of promise 1 forbids. |
| Cleaning old files first | 2.3 to 2.5 kB written for 2.7 to 3.0, with 3 million leaves. Tests of the size limit failed in the build that had it. |
| That, and files of their own for what cleaning moves | 1.9 to 2.1 kB. With one head, a block would wait for a whole file to be moved. It was one line, and is not committed. |
| Deltas of 0.7 or 1.4 times the length; half or a third as many snapshots | 2.6 to 2.7 kB, and 2.6 to 3.7; no change |

The second and third are in the commit "Plan large runs of blocks once, and clean beside the next".

Two guesses were wrong. Runs in the steady state were being planned twice, and that was blamed on a plan that gave up too early. It was the size limit: the plan was dropped to clean, so the store now cleans first.
And more threads are not free of memory: they broke the bound on a write, which now limits their number.

## What is next

- Plan the next block while the last is synced. That needs a version of the index that readers cannot see yet.
- A second head for cleaning, which the fourth row above suggests is worth a quarter of the writes.
- One account with more changes than a portion still has the block written in pieces, at four times the cost.
- Each cleaning and each snapshot walks the whole index. Files stop growing at 256 MiB, so beyond 16 GB that walk costs more for each byte cleaned. This is by reading.
- No tree of 130 million slots was measured, nor a state ten times the page cache.
