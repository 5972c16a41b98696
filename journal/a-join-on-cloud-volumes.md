# A join on cloud volumes

**Status: stands, but [later work](a-slow-volume-shared-with-answers.md) has changed the stripes and brought the join to 1.35 times the bound. The target of 1.2 is not met.**

## The problem

In `cloud.toml` the joiner and four servers each have 512 MiB and a volume of 3,000 I/Os a second, 125 MB/s and 1 ms. The state has 3.56 GB, so the bound is 28.5 s, and the target 34 s.
The chain makes 2,000 scattered changes every 2 s, and two more peers are a gang. Before this work, the joiner had 74% of the state when the run was ended after 150 s.

**Unless it says otherwise, each figure is one run at full size, on eight cores of a machine with a load average of 60 to 430.** Counts of I/Os and bytes hold under that load. Times vary by a tenth or more.
I/Os were read from each node's loop device, and their causes from each thread's counters and from `perf record -e block:block_bio_queue`.

**The result,** at commit 3abc47e7 on 32 quiet cores: joins of 50.1, 49.7 and 49.2 s, which is 1.73 to 1.76 times the bound. The servers were at most 3, 3 and 2 roots behind, and took 3.5 s for the median root.
The joiner wrote 3.92 GB, and read 0.43 to 0.56 GB in about 58,000 I/Os. `standard.toml` at a scale of 0.15 took 12.0 s there, in one run. [Earlier builds](the-last-blocks-of-a-join.md) took 11.7 s, and were not run beside it.

## Where the time went

| before, in 150 s | the joiner | one server |
|---|---|---|
| computing | 39 s of one core | 25 s |
| on the link | 2.4 GB in, which is 19 s | 0.34 GB out, 3 s |
| on disk, writing | 3.1 GB, 25 s | 0.76 GB of blocks and compaction |
| on disk, reading | 49,000 I/Os and 1.2 GB for blocks, 16 s | 331,000 I/Os and 5.7 GB, 110 s. Over two thirds were for following. |
| waiting | 100 s, for servers | for its volume, one record at a time |

Code took the first 27 s, at one I/O for each.

| after, in the 59 s of the run with 32 and 12 reads below | the joiner | one server |
|---|---|---|
| computing | 38 s of one core | 18 s |
| on disk, writing | 3.96 GB, 32 s | 0.34 GB |
| on disk, reading | 68,000 I/Os and 0.6 GB for blocks, mostly beside the writes | 148,000 I/Os and 4.3 GB, 49 s. Over half of the bytes were for following. |
| waiting | 13 s with an idle volume, for servers; 5 s for the last blocks | for its volume |

## The arithmetic

**The joiner runs out of bytes.** Its store is 3.94 GB, which is 31.5 s and 1.11 times the bound. About 17,000 changes fall on pages that it has already written, and those are 21,000 pages.

| how those changes are applied | I/Os | MB | why it was or was not built |
|---|--:|--:|---|
| whole pages, as they come | 21,000 | 570 | What it did. |
| all at the end, merged, in key order | 19,000 | 500 | The changes are too sparse to share pages: 17,000 in 340,000. The reads would overlap with no write. |
| by reading the whole store once | 15,000 | 3,900 | |
| while the pages are still cached | | | The cache has the last 2 s of the download, which is a seventh of these changes. |
| **only the table and the changed section** | 35,000 | 220 | Chosen. The writes leave 80,000 I/Os unused. |

So the least that this design can take is 33.3 s of bytes, and a second each to start and to end: 1.24 times the bound.

**The servers run out of I/Os.** The lab ages a store with no limit on memory, so it has never folded its deltas. It has 204 MB of them, and `--memory 256MiB` holds 55.
Following and folding then take about 2,250 of the 3,000 I/Os a second. A third of the pages have been written again, far from their neighbours, and three quarters have a delta that is not in memory.
At 37 I/Os for each MB, a server that keeps up can send 20 MB/s. Four of them and the gang give the joiner about 100 MB/s if no volume is ever idle, and it needs 105.

## What a server reads

A model replayed a join's requests over the aged store's index, with a cache that keeps a tenth of the scan.

| I/Os for each MB; bytes read for each byte | the only server | one of four | one of four, if each got its own region of keys |
|---|--:|--:|--:|
| all records of a request together, through gaps of 32 KiB | 36; 1.24 | 56; 1.41 | 39; 1.28 |
| and stripes of 64 KiB that the next requests need | 18; 1.27 | 32; 2.0 | 22; 1.47 |
| **the same with 128 KiB** | 14; 1.30 | 24; 2.4 | 17; 1.67 |

Real servers took 28 and 37 I/Os, where the model has 14 and 24. Their inactive page cache is 120 MB, and turns over in little more than a second.

Stripes are read only where the index shows that the next requests need them. In a store of 180 GB, one block's pages lie too far apart in key order to be near each other's requests, and stripes would be pure waste.
Code has no such order, and is always read in stripes. Where neither its order nor the cache helps, that reads 13 times the code.

## What each change gains

The joiner alone, from servers that have the state in memory:

| | join, s | of which after the download | reads | MB read |
|---|--:|--:|--:|--:|
| before | 64.6 | 2.2 | 36,000 | 825 |
| what is written no longer counts against memory, and small writes join the queue | 50.8 | 10.9 | 47,000 | 696 |
| and a job reads whole pages ahead, while the pivot follows each root | 45.0 | 2.6 | 28,000 | 648 |
| **and it reads only their parts** | 39.3 | 1.3 | 37,000 | 296 |

`cloud.toml` itself:

| the servers | join, s | their lag, roots |
|---|--:|--:|
| before | over 150 | 2 |
| 24 reads under way for each answer, and 32 KiB around each delta | 45.0 | 4 |
| stripes, and 16 reads for all answers | 52.6 | 3 |
| 24 for all, and compaction in small steps meanwhile | 50.1 | 3 |
| the same with `--memory 448MiB`, which holds twice the deltas | 43.4 | |
| 32 for all, and 12 while the server is two roots behind | 59.1 | 3 |
| and a block asks for its pages of slots with those of its accounts. The host had run out of memory, and took the nodes' caches. | 82.5 | 2 |

One aged server that follows 250 changes a second, with 24 reads under way, served a whole join in 61.2 s. That is 465 Mbit/s, and 570 once the code was sent. At 1 ms with no limit on I/Os, the join took 18.1 s.

On the busy machine, a joiner that was killed at 60% for 2 s was synced after 70 s in all, and fetched 286 bytes again. With `--roll-forward never` the join took 176 s, of which 87 s were healing. Both runs kept every promise.

A lone client of one server waited 21 to 26 ms for a balance on average during a join, and 89 to 100 ms at the 99th percentile. In the 8 s after a join that was 14 to 23 ms, and 85 to 125 ms.
The median was 12 to 16 ms during a join. After one it was 3 to 5 ms, and 12 ms where the server was still catching up.

## Wrong guesses

- **A deeper pipeline was not needed.** A trial had cured a server's latency with a slack of 2 s in `pace.rs`. Once an answer's reads go out together, the slack of 100 ms is enough, so deadlines and [the bound](../docs/design/bound.md) are as they were.
  What held requests back was the joiner's memory: a sixth of it limited all that was not durable, and left 20 MB for 125 MB/s.
- **The pages at the edges of ranges** were suspected of the writer's reads. Ranges already end at round keys. Those reads were of pages that came after a block had been read ahead.
- **Remembering which parts had been read** (commit 287be876) let the writer skip them. When the kernel had dropped them, it read them one at a time, and the download stopped for 10 s.
  The writer now asks for all parts again, which costs nothing if they are there.
- **Timing the first block** said that blocks are cheap, since little was stored. The gang then held the pivot back by eight roots. The time is now divided by the share of the accounts that is stored.
- **One read for each answer while a server is behind** kept it within two roots, and cut the joiner to 55 MB/s.

## What still stands in the way

- The servers' deltas. With room for them, following takes half of a volume and not three quarters.
- A server's following waits for the disk in dozens of rounds for each block, each behind the answers' reads. Its volume is idle for a sixth of the time while it falls behind.
- The first five seconds bring 200 MB. Every server reads all code, and its own deltas, since it has just started.
- A joiner's cache fills with pages of earlier blocks, and may keep a new read for only 2 s. If the pivot is held up for longer, the writer reads the whole block again, and the download waits. Dropping a block's pages once it is applied was not tried.
- Each end of a file leaves the joiner's volume idle for about 50 ms, forty times in this join. A large store has files of 256 MiB.
- Giving each peer its own region of keys would save servers a third of their reads. It changes who is asked for what, and needs a new search for gangs.
- Pieces for crowds, and the nodes of a heal, are still read one at a time.
