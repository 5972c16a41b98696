# Staying back: a cold store compacts between blocks

**Status: stands.** A cloud machine that has missed 200,000 changes is synced in under a minute, and then stays within two roots.

## The problem

In `cloud-absence.toml` the node healed, because [its peers had kept no old blocks](bugs/room/garbage-displaces-old-blocks.md). With blocks it said `synced` after 39 s, and then fell nine roots behind and refused reads four times.

A trial build logged the time and the device's I/Os of each write and each step of maintenance. It showed three causes:

- A block of 1,800 changes takes 2,900 reads, or 1.0 s of each 2 s. In a busy spell it takes 1.5 s. So the node gains half a root a second at best.
- Each block was followed by a step of compaction of 0.35 s, and every third or fourth by one that filled a whole file in 1.1 to 1.9 s. Nearly all of that was routine: the store had room to wait.
- A replay ends some roots behind, and leaves the store near its size limit. The node said `synced` with a root that was 11 s old, and the next blocks had to wait for compaction.

## Where the time goes

`cloud-absence.toml` at full size: 3.56 GB of state, 448 MiB of memory, and a volume of 3,000 I/Os a second and 125 MB/s. The lab had six cores of a machine at a load of 45 to 100. There is one joiner, so there is no tail.

| seconds | before: a heal | after | its reads | MB read and written | the volume's limit for those, s |
|---|--:|--:|--:|--:|--:|
| starting, fetching blocks, making room | | 2.1 | 1,400 | 100 | 0.8 |
| the missed changes | 110 | 25.8 | 64,600 | 3,120 | 25.0 |
| the 14 blocks that were made meanwhile | 15 | 9.0 | 24,900 | 990 | 8.3 |
| the next 5 | | 6.0 | 17,600 | 580 | 5.9 |
| compaction after those three replays | | 2.7 | 5,000 | 240 | 1.9 |
| the last blocks, one by one | 14 | 9.8 | 28,500 | 520 | 9.5 |
| **until `synced`** | **139.4** | **55.4** | **142,000** | **5,600** | **51** |

Before, the node made 346,000 reads, read 8.7 GB and wrote 2.0 GB. Its phases are known only to within 5 s, and it ended eight roots behind.
After, the node waits for its volume throughout: it computes for 19 s, and its link carries 21 MB.

**The limit is 38 s.** The missed changes touch so many pages that 3.1 GB have to pass, which takes 25 s. The chain makes 1,020 changes a second meanwhile, and each takes at least one read, so a third of the volume goes to those.
The node is at 1.45 times that. Its later changes take 1.0 to 1.9 reads, since only a third of its 210 MB of deltas fit in memory.

## What each change gains

One run each, in the order in which they were added.

| | synced after, s | greatest lag from then on, roots |
|---|--:|--:|
| before: a heal | 139.4 | 8 |
| peers keep the blocks | 39.1 | 9 |
| compaction between blocks, room after a replay, and up to 16 s of waiting for the head | 58.9 | 4 |
| compaction reads as a replay does; replays until the head, however short | 55.3 | 5 |
| replays only of over 768 KiB | 55.4 | 2 |

The last two rows also read over gaps of up to 128 KiB. That saved 0.5 s in the second replay, and is not in the product.

- **Compaction between blocks** is what keeps the node back. A block now begins 0.1 to 0.2 s after its timestamp. The time between blocks moves 25 to 45 MB, or 12 to 20 in a busy spell, which is more than blocks need.
- **Room after a replay.** The files of the deltas that a replay has replaced are mostly garbage. Moving 47 MB freed 80 there. The store makes room for as much as the replay has written.
- **Reading as a replay does** took that compaction from 5,300 reads and 2.5 s to 2,900 and 1.7 s.
- **A third replay,** of five busy blocks, took 1.3 reads for a change. The same blocks took 1.9 one by one, since few deltas are in memory just after a replay.

## The other runs

All are at full size, on six cores that the machine's other work also used. Each kept every promise, and no node passed its memory.

| | before | after |
|---|---|---|
| `cloud-absence.toml`: synced after, s | 139.4 | 55.4, 57.4 |
| its greatest lag from then on, roots | 8 | 2, 2 |
| the same with a kill at 15 s: s, and lag | | 59.4, and 2 |
| `cloud-return.toml`: synced after, s | 32.1 | 49.5, 52.4, **83.8**, 50.4, 50.0 |
| its greatest lag | 10 | 2 in all five |
| its peers' greatest lag | 8 | 1, 2, 2, 1, 1 |
| the same with 384 MiB and spells of twice the changes: s, and lag | | 54.0 and 48.8; 2 in both |
| `cloud.toml`, with seed 76: the join, s | 39.2, **143.6**, 39.3 | 38.2, 38.9, 38.3, 47.9 |
| its servers' greatest lag | 2, **8**, 2 | 1, **4**, 1, 1 |
| their slowest 1% of roots, s | 2.7, **14.8**, 2.5 | 2.1, **6.1**, 1.8, 1.9 |

The figures in bold, and the one run of `cloud-return.toml` before, are from runs in which compilers took most of those cores. The lab's volumes then ended thousands of I/Os late.
In the run of 83.8 s, the first replay made the same reads as in the others and took twice as long. The last two runs of `cloud.toml` also have compaction wait for answers.

## The trade-off: `synced` comes later

The node has a fresh root 15 to 20 s before it has caught up. It could answer from then on, but at first with roots that are 10 s old or more, and one slow block would take it back to `syncing`.
A joiner already waits for its last blocks, so a node that has replayed does the same. It waits for at most twice the time that a root is fresh.
With only that time once, a node of `cloud-return.toml` that met a busy spell would have been three roots behind at the end of it.

A node that was ready when it fell behind, as after a pause, still answers at any fresh root.

## Wrong guesses

- **That shorter replays are always better than blocks.** Three blocks took 1.6 reads for a change either way. Two blocks took twice as long: the undo log had no room for a trial, so their root was worked out first.
- **That the room after a replay should always be 64 MiB.** A small store never has that beside its other needs, and compacted all its garbage after each replay.

## What is left

- A cold store no longer keeps what compaction moves in files of its own. That saved [a sixth of the writes](joining-a-heavy-chain.md) of a heavy chain. What it costs a cold store in the long run was not measured.
- A cold store that never has time between blocks does a step after each, once it is near its size limit or its deltas have grown by a sixteenth. If that is too little, blocks wait for compaction as before.
- Blocks that arrive during a replay wait for the next one. To merge them into the keys that the pass has yet to reach would halve the second replay. It was not built, since a trial could then be resumed only with a record of which blocks each range of keys has.
- Short replays need not gain on the chain if each has to work out its root first. A tester saw that once in three tries, on a busy machine: a store near its size limit, with 5,000 changes a second, replayed about 13 blocks every 6 s for 50 s.
  The undo log had no room for a trial. The likely fix is to apply blocks as usual in that case, if one write can hold them. It has no test yet.
- A replay makes its room by giving up the store's old blocks first.
