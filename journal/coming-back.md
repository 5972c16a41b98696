# Coming back: missed blocks in one pass, and not a heal

**Status: stands, but a replay no longer compares its root with no way back: see [A replay writes on trial](a-replay-on-trial.md). [Staying back](staying-back.md) has the full size, and what follows a replay.** The aim was the lesser of 1.25 times a new join and 1.5 times the reads for what was missed. **A long absence takes 1.15 to 1.35 times a join, so it met that in one run of three.**
An absence for which no peer has the blocks [still misses it](healing-a-cold-store.md).

## The problem

A node whose store is ten times its memory read the device once or twice for each missed change. On a volume of 3,000 I/Os a second, 800,000 changes took 329 s, where a new join took 39.
Reading the whole store takes only 30 s there, but blocks were merged a megabyte at a time, so each page was read again and again, and alone.

## How it was measured

`coming-back.toml` at a quarter of everything: the state (890 MB), its ageing, the chain's pace (500 changes a root), the uplinks, and the volume (750 I/Os a second, 31 MB/s, 1 ms). Times should then be about those of the full size.
Each node had 288 MiB with its page cache, and `--memory 256MiB`. The longest absence is 120,000 changes and not 200,000, since the peers' size limit left room for no more blocks. `missed_blocks_served` was true.
The lab had four cores of a machine at a load of over 200. The volume set the pace, and about 1% of its I/Os were late. **The full size has not been run.**
This scale is harder than the full one in one way: a step of compaction is as large, on a volume that is four times slower.

| seconds until synced | 2,000 missed | 20,000 | 120,000 | a new join |
|---|--:|--:|--:|--:|
| blocks, a megabyte at a time | 13.3, 13.3 | 113, and over 120 | **over 360** | 48 |
| a heal, chosen by measured cost (`f8d75bd3`) | | | **over 180** | |
| a heal that does not compact first (`59cf6b68`) | | | over 180 | |
| **one pass** | 11.5, 11.6, 12.1 | 33.4, 33.4, 34.6 | **60.6, 54.8, 61.7** | 45.0, 47.4, 48.5 |
| the same with a kill at 20 s, and `--roll-forward never` | | | 97 | |

On the whole volume, a young store of that size made up 400,000 changes in blocks of 2,000 in 12.0 s, in one run.

## The two designs

**A heal by measured cost** compares the time that the last blocks took with the time to read the store, at a rate that it measures on its own disk. Peers have no say in either. It chose the heal after 6 s, expecting 42 s against 426.
The heal then compacted for almost two minutes, since it allows 8 MiB for each missed block. Without that it was no quicker: it made 131,000 reads and did not end, probably because a page leaves the cache between its sketch and its write.
It also makes the servers read their stores, and its speed is up to them.

**One pass** needs no estimate, and only the blocks from peers. [The manual](../docs/design/store.md#a-replay) describes it. Its price is that the root is compared after the blocks are written, and not before.
Working it out first would read the store twice. So it writes as a heal does, over the base, and takes only blocks that have a signed child.

The blocks wait in memory, in the share of the held roots. Reading them back from the disk by ranges of keys would have no such limit, but peers keep at most 512 MiB of them, which is two passes at the default `--memory`.

## What each part gained

One run each, in the order in which they were added.

| | 20,000 | 120,000 |
|---|--:|--:|
| one pass, for over a megabyte of blocks | 69 | 114 |
| also for the blocks that are missed meanwhile, from 128 KiB; 16 reads under way; no compaction first unless the size limit needs it | 67 | 81 |
| no step of compaction after a pass | 50 | 81 |
| a pass also takes the blocks that are still fresh | 45 | 74 |
| and is used until the node is ready, however few blocks are stale | 33 | 61 |

The first pass reads 1.07 GB in 14,000 I/Os and 36 s, which is the volume's rate in bytes. The 17 blocks that are missed meanwhile take 12 s, at about one I/O for a change. A third pass is needed if the root is stale again by then.

## Wrong guesses

- **That the pass was the work.** It was at the volume's limit at once. Two thirds of the first 114 s went to compaction and to the blocks that were missed meanwhile.
- **That deltas would have to be held in memory for it.** Each block writes its deltas in the order of their keys, so those of neighbouring pages lie together, and reads that go over gaps find them.
- **That asking for a whole portion at once is harmless.** A sync then waited behind a full queue, and the node said that its disk was stalled.

## What is left

- A heal of a cold, aged store is several times slower than a join. Its sketches and its writes would have to go through the keys together.
- The first ordinary blocks after a pass bring steps of compaction of up to 10 s at this scale. The node was stale again for 2 to 8 s after it had synced.
- A kill costs more than the time that it is down. The check of the newest files shares the volume with the pass, and more blocks are missed.
- Each block takes at least 16 KiB of the room for gathering, so many tiny blocks take more passes than the memory needs.
