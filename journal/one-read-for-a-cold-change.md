# One read for a cold change

## The problem

On a store that has followed the chain for long, nearly every page has a delta, and that lies elsewhere in the log. If the state is ten times the memory, a change or a read
then takes two I/Os, and a volume of 3,000 I/Os a second follows half as many changes as after a join. The deltas are only a 20th of the store. But each is read once, long after it was
written, and the pages that are read meanwhile push it out of the kernel's cache.

The aims were 1.2 I/Os for a change, at most 1.5 times the bytes that 0.3.0 writes, no memory beyond `--memory`, and no wait at a start.
At first the least `--memory` missed the first aim; see [Memory](#memory). Compaction was also meant to become cheaper in processor time, and has not.

## How it was measured

A copy of `testing/lab/examples/following.rs` applied uniform blocks to a bare store in a memory control group, and the kernel counted the device's I/Os. Each block had to give its root.
The machine was shared, at a load of 100 to 300, so the counts hold and no time does. **Each figure is one run.** All but two rows were taken with the pages and deltas of format 12.

The *full* state is that of `cloud.toml`: 70 million leaves, 3.56 GB, blocks of 2,000 and 512 MiB with the page cache. The *small* one has a 16th of the leaves in pages of the same sizes, and blocks of 1,000.
Its process takes more than a 16th of the memory, and its page cache is a third to a fifth of the store. So its I/Os compare only with each other.

## The designs

| full state, aged, for a change | device reads | written, kB | deltas, MB | the process, MB |
|---|--:|--:|--:|--:|
| deltas only in the log, after 2.5 million changes | 1.84 | 3.3 | 206 | 122 |
| the same after a restart, as compaction catches up: to 2.8 million | 1.71 to 1.82 | 4.3 to 5.5 | 200 | 144 |
| the kernel keeps the deltas, and a page leaves its cache once it is read: to 3.4 million | 1.82 to 1.99 | 3.9 to 5.6 | 177 | 127 |
| **deltas in memory, with about 80 MB for them** | **1.09 to 1.10** | 4.7 to 4.9 | 71 | 195 |
| the same with about 55 MB, which is what `--memory 256MiB` leaves | **1.34 to 1.35** | 4.5 to 4.6 | 72 | 164 |

| small state, for a change | device reads | written, kB | over 0.3.0 |
|---|--:|--:|--:|
| 0.3.0 itself, in a tmpfs | | 3.3 to 3.5 | 1 |
| deltas only in the log | 1.39 | 3.5 | 1.0 |
| the kernel keeps the deltas | 1.36 to 1.78 | 3.5 | 1.0 |
| B′: no deltas, and each change writes its page again | 1.14, and 0.17 writes | **40** | 12 |
| deltas in memory; folding may move 24 bytes for each that deltas gain | | 3.8 | 1.1 |
| **the same with 28** | **1.01** | 4.2 to 4.3 | 1.25 |
| the same with 32 | | 5.0 | 1.5 |
| with a table in front of each page: only in the log | 1.43 to 1.49 | 3.4 | 1.0 |
| **the same, in memory** | **1.06 to 1.13** | 3.8 to 3.9 | 1.15 |
| skewed changes (Zipf 1.0, with a larger page cache): only in the log; in memory | 1.00; 0.86 | 3.0; 3.2 | |

The rows for 24, 28 and 32 folded each file once it was worth that. At an even pace, 28 wrote the same. The two rivals are in commit 066336a6, behind settings in the environment.

- **B′** has one read and needs no memory. But at 40 kB written and 30 read, the volume's 125 MB/s end at 1,800 changes a second.
- **Leaving the deltas to the kernel** was expected to come close, since it needs no setting and outlasts a kill. It gained nothing. The live deltas lie among four times as much garbage, and compaction's writes pass through the same cache.
  This trial only dropped pages after they were read. One that also gave deltas files of their own, and wrote pages past the cache, might do better.

## What each part gains

| part | without | with |
|---|---|---|
| Holding deltas, before any are folded: changes 250,000 to 500,000 of the full state | 1.21 reads | 1.01 |
| Folding: the last 250,000 changes before it began, against the steady state | 1.32 reads and rising, with 123 MB of deltas | 1.09, with 71 MB |
| Folding at an even pace, and not each file once it is worth it (that run had a cost of 24) | 1.09 to 1.52 reads and 1.9 to 7.7 kB, in waves | 1.09 to 1.10 and 4.7 to 4.9 kB |
| Warming, for a read of an account of the full state | 1.87 calls, 1.40 device reads | 1.00 and 0.91 |
| All of it, for a scan of an eighth of the full state's accounts (93 MB) | 14,500 calls, 6,600 device reads | 2,800 and 1,600 |
| Moving pages with and without deltas in one order, for the same scan of the small state, which takes 228 calls when it is young | 415 calls | 296 |

Gathering a stray page back among its siblings was not timed by itself. A test shows that it brings a scan back to the reads that it took before.
It needs most of a branch's pages in the files that are compacted together, so it does not put a store in order that years have scattered.

A sweep in the order of keys was the plan. It frees no file until it has passed all keys, which the size limit has no room for. Compacting the files whose pages have the most in deltas writes as much, and frees each file at once.
It also replaces the walk that looked for such a file on a full disk. It does not replace repacking, which also merges tiny pages and drops deleted leaves.

## Memory

The shares of `--memory` already came to nearly all of it, so deltas have none of their own. They use what the history and the write under way leave of theirs.
At first that left out compaction, whose step takes about 36 MB and used to fit in the write's share. A real node with `--memory 256MiB` then reached 298 MB while it served a joiner.
With that set aside, 256 MiB leave about 55 MB. The full state needs 80. By the shares, that takes `--memory 320MiB` with 16 held roots.

The lab confirmed this with a real node at `--memory 256MiB`, on a volume of 3,000 I/Os a second, 125 MB/s and 1 ms, with 320 MiB in all. It had half of the full state, aged by 350,000 changes,
and followed 1,000 uniform changes a second. The reads include the scrub's, and the peaks include the index and 24 MB of the program's file.

| the real node | reads for a change | written, kB | peak memory, MiB |
|---|--:|--:|--:|
| following, over six minutes | 1.16 to 1.20 | 3.3 to 5.8 | 233 |
| while one node joined from it | 1.38 to 1.40 | | 258 |

That join took 40 s, which is 356 Mbit/s. The aim of 600 is not met. The volume did only 1,400 of its 3,000 reads a second, and three busy cores ran the server, the joiner and the lab.

### Smaller writes of compaction

One write of compaction now moves at most a quarter of what a block's write may take, and a step that is cut up in this way is neither queued nor shared out among threads. At `--memory 256MiB` that sets 13 MiB aside and not 36,
which leaves deltas about 80 MB. From about 600 MiB on nothing has changed.

The lab had a real node at `--memory 256MiB`, with 340 MiB in all, on that volume. Its state had 13.5 million leaves in small pages, so that 900,000 changes gave it deltas of about the size of their room.
It followed 1,000 uniform changes a second for 200 s, and then served a joiner. One run of each; the machine was loaded, so only the counts hold.

| | reads for a change | written, kB | peak while following, MiB | with the joiner |
|---|--:|--:|--:|--:|
| 36 MiB set aside | 1.02 | 1.9 | 192 | 206 |
| 13 MiB | 0.93 | 0.7 | 193 | 251, and 220 in a shorter run |

Those peaks include the program's file, and an index of about 16 MiB, which comes on top of the setting. Serving a joiner adds up to 58 MiB, and deltas do not make way for that.
So the margin is thin, and a cold node has not been measured under floods. `cold_memory.rs` holds the store itself to its share.
That test came after these runs, and showed the cost of threads: under glibc's allocator the store took 9 MB with one, 19 with two and 29 with four. The full state was not run again.

### The default

The default `--memory` still ends at 1 GiB. Raising it would also raise the shares that every node fills, such as those for recent blocks and pieces, and the allocator's spare memory.
Commit `4855f905` gave deltas a quarter of what the machine has over 2 GiB on top of it, by a flag of their own. That is a 45th of a state that is eleven times the machine's memory.
**It was taken out again,** since it broke the promise that only the index comes on top of `--memory` (P140). So with default settings a cold state of over 18 GB takes up to two reads for a change.

A store holds nothing and folds nothing until it has found pages that are not cached. So a node whose state fits in the page cache writes exactly what it did.

## A start

An opening reads no delta. After a kill and a few blocks, the full state's store read its last 195,000 deltas in 5,900 I/Os and 241 MB. A volume of 3,000 I/Os a second would take 2 s.
Under blocks without a pause, warming gets one step for each block, and took about 200 blocks.

## Pages as large as at 180 GB

Six million accounts lay in 4,096 pages of 72 kB, with blocks of 500. The control group was too tight for a steady count of I/Os, so these are the store's own calls. Folding then still went file by file.

| for a change | calls to read | read, kB | written, kB, in two stretches of 75,000 changes | deltas, of the store |
|---|--:|--:|--:|--:|
| only in the log | 2.0 to 2.2 | 70 to 76 | 3.0 and 9.3 | up to a 33rd |
| in memory | 1.1 | 70 to 72 | 4.0 and 6.8 | up to a 42nd |

The rest is a projection. At 180 GB the deltas need 4 GB, which a machine of 16 GiB gives them by default. Warming reads at least 12 GB in 300,000 I/Os, which is 100 s of an idle volume.
An aged store first folds once through all its pages, at the pace of its changes: about 50 million, or 14 hours at 1,000 a second.

**With such pages the volume's bytes run out first.** A change to an account moves about 77 kB, so 125 MB/s end at 1,600 a second, where two I/Os ended at 1,500.
Deltas in memory then pay only on a volume with more bytes for each I/O, for pages of storage, which stay under 32 KiB, or once a cold read takes only a part of its page.

## What is left

- Compaction takes as much processor time for each byte as it did, and a cold store that folds moves more bytes.
- A node whose deltas do not fit does not say so.
- Files that a backup shares are not folded.
