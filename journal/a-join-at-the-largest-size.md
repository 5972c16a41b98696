# A join at the largest size

**Status: stands. The state had 400 million leaves and 20.3 GB. Production's 1.5 billion leaves and 180 GB were not run,** because the disk had room for only two stores of this size.
The join met its aim. A return after a kill met its aim in half of the runs, and a return after a day missed by far. The run also found [a bug that filled the disk](bugs/room/scrub-keeps-deleted-files-open.md).

## The problem

Every figure for cloud machines came from states of at most 3.6 GB, and was multiplied by fifty. What grows with the state, and by how much, had been read from the code and never seen.

## How it was measured

The state and chain are those of [`large-cloud.toml`](../testing/scenarios/large-cloud.toml): 2,000 uniform changes every 2 s. A node had default settings, and 2.03 GB of memory with its page cache, so `--memory` was 970 MiB.
Its volume had 3,000 I/Os a second, 125 MB/s and 1 ms, and 31 GB, which is the advised size. Each node had one peer, on loopback and with no limit on the link.

The lab cannot age a joiner and serve from it, so a script drove real nodes beside `larkspur-lab chain`. The volume was an earlier prototype of the lab's, with the same rules. The chain's roots were worked out beforehand, so the chain needed no third copy of the state.

1. Node A joined from a server that had the state in memory. That server was then deleted.
2. A applied 6.7 million changes, at most three blocks behind, with its memory limited and its volume not.
3. Node B joined from A. A was then killed four times, and left behind twice, with B as its peer on a volume without limits.
4. A was emptied and joined from B, which by then had applied 9.7 million changes. B was then killed three times.

**Each figure is one run.** Everything shared six cores of a machine at a load average of 15 to 460, so the counts are firmer than the times. Under 2% of the I/Os of a timed step ended over 10 ms late.
A time ends when `/status` says `synced`. No client read values meanwhile. `larkspur verify` passed on A after each long absence, and on both nodes at the end.
The *earlier* build is `9e071e1e`, and the *later* one is `4bdff140`.

## Results

| | build | the hardware's limit | measured | aim | |
|---|---|--:|--:|--:|---|
| a join from a server in memory | earlier | 163 s to write the flat size | 194 s, or 1.19 | 1.2 | |
| a join from one aged cloud server | earlier | 163 s to read it, on a volume with no other work | 346 s, or 470 Mbit/s | 600 Mbit/s | **missed** |
| | later | | 287 s, or 568 Mbit/s | | **missed** |
| that server's greatest lag | both | | 3 roots | 2 | **missed** |
| back after a kill and 2 s down | earlier | about 4 s to read the snapshot and the newest 256 MiB | 18.2, 18.6, 13.7 s | 15 s | **missed** |
| | later | | 12.0, 13.3, 19.0 s | | **missed** |
| back after a scaled day, by blocks | earlier | 176 s to read the live records once | 418 s, or 2.2 joins | 1.25 joins | **missed** |
| back after a scaled day, by a heal | later | the same | 1,066 s, or 5.5 joins | 1.25 joins | **missed** |

One more kill took 38.9 s. That node was already 21 roots behind, because the script had restarted the chain. A start after a clean stop took 9.6 s.

| the node's volume and process | reads | GB read | writes | GB written | processor, s | peak memory, MiB |
|---|--:|--:|--:|--:|--:|--:|
| the join from a server in memory | 129,000 | 1.2 | 94,000 | 22.5 | 146 | 643 |
| the later build's join from a cloud server | 191,000 | 1.8 | 105,000 | 23.0 | 158 | 571 |
| that server meanwhile | 704,000 | 28.3 | 7,000 | 0.9 | about 115 | 898 |
| a return after a kill, in the six runs | 22,000 to 37,000 | 0.6 to 1.2 | under 500 | under 0.1 | 4 to 6 | 461 to 491 |
| the return by blocks | 788,000 | 35.5 | 9,600 | 1.6 | 134 | 948 |
| the return by a heal, in the 884 s that were metered | 1,770,000 | 50 | 130,000 | 21 | 535 in all | 927 |
| `verify`, on a volume without limits | 363,000 | 51 | | | | |

| following, for each change | reads | kB read | kB written | the volume is busy for |
|---|--:|--:|--:|--:|
| just after the join | 1.10 | 15 | 0.8 | 36% |
| aged, earlier build | 1.47 | 23 | 7.3 | about 54% |
| aged, later build | 1.47 | 20 | 4.7 | 49% |

No node was killed for memory. An aged folder had 25.8 GB, and 27.4 GB after the return by blocks. The size limit was 30.7 GB.

### The join

The volume was busy for 97% of the time. The store is 1.107 times the flat size, and the pages that blocks changed added 0.06. Neither share depends on the size of the state.
At 3.6 GB [the same kind of join](a-join-on-cloud-volumes.md#what-each-change-gains) took 1.38, probably because its start and its end weigh more there.

### The index

`larkspur db stats` holds little but the index, and took 264 MiB more on this store than on a tiny one. The snapshot had 166 MB after the join, and 186 MB after ageing.

The page count is calculated from the rule that splits pages and the lab's Zipf law for the sizes of trees. That gives 3.4 million pages here, which agrees with the snapshot's size at about 48 bytes each.

| calculated | pages of accounts | pages of storage | index in memory | snapshot |
|---|--:|--:|--:|--:|
| this state | 1.05 million, of 8 kB | 2.3 million | 264 MiB (measured) | 186 MB (measured) |
| 1.5 billion leaves in 180 GB | 1.05 million, of 71 kB | 13.6 million | 1.1 GiB | 0.8 GB |

The manual had said 150 MB for 180 GB, as if all pages had 70 kB. But most pages are of storage, and a tree that splits leaves sixteen pages of as little as 2 kB. A real chain's trees may have other sizes.

### A kill

The store takes 3.4 to 7.2 s to open, of which about 3 s are processor time. Meanwhile the node logs nothing, and `/status` does not answer. The probes [do, on a small store](review-of-the-last-changes-of-0.4.0.md#what-answers-while-the-store-opens).
The rest is bound by I/Os. Following takes half of the volume, so each second of absence costs about another, and the check of the newest files waits in the same queue.
After `synced` the node was up to 5 roots behind for some seconds more.

### A day away

Production's day is 7,200 blocks and 14.4 million changes. Scaled by leaves that is 3.84 million, and the node missed 1,916 blocks the first time and 1,947 the second. The chain went on at 1,000 changes a second during each return, which is six times production's pace.

**With default settings the peer still had the scaled day's blocks. In production it would not.** A change takes 84 bytes of the block log, so a real day takes 1.2 GB, and a node keeps at most 512 MiB. That is 11 hours.
So the return was timed both ways, the second with `--retained-blocks 128` on the peer.

| by blocks | blocks | ends after, s |
|---|--:|--:|
| the first pass, of as many blocks as the memory holds | 1,752 | about 250 |
| the rest, and what was missed meanwhile | 285 | about 340 |
| what was missed during the second pass | 50 | about 385 |
| and during the third | 31 | 418 |

Only the first pass reads the store in order. The later ones are too sparse for that, and each is about half as long as the one before. In the next minute the node said `syncing` again for about 8 s.

| by a heal | s |
|---|--:|
| before the heal begins. The store compacts nearly all of itself, since it allows 8 MiB for each missed block. | about 470 |
| healing, at 2 to 3 MB/s from the peer, and 640 MB in all | about 245 |
| two stops of the heal, with the volume out of I/Os. They came about one window of roots apart, so they are probably the blocks up to a new pivot. | about 240 |
| the blocks that were missed meanwhile | 111 |

For part of the compaction the node said "98.0%, downloading the state". It also warned, rightly, that it was not gaining and waited for its disk.

## Fitted to 180 GB

**All of this section is calculated.** The state has 8.85 times the bytes, 3.75 times the leaves, and 4.35 times the pages.

| on a cloud volume | how | at 180 GB |
|---|---|--:|
| a join, at 1,000 changes a second | 1.19 times the flat size over 125 MB/s | 29 min |
| the same at production's 167 changes a second | a sixth of the reads for blocks, so 1.14 | 27 min |
| a join from one aged cloud server | by bytes | 42 min |
| the opening of the store | by pages | 15 to 30 s |
| back after a kill, at 1,000 changes a second | the opening, as long again to catch up, and the check | about 1 min |
| back after 11 hours, by blocks | two passes of 3.2 million changes, each bound by I/Os | about 1 h |
| back after a day, by a heal | the compaction by bytes, and the rest by leaves or by bytes | 1.8 to 2.6 h |
| `verify` | by bytes | 1 h |

`larkspur-lab project` gives 148 s and 18.3 GB on the wire for this join at 1 Gbit/s. The node received 18.1 GB, and took 194 s. So the model's bytes hold, and its time is right only for a disk that is faster than the link, since it has no disks.
On this volume the disk is the limit from about 800 Mbit/s on.

## Wrong guesses

- **That a node would be back 19 s after a kill at 180 GB.** [That estimate](a-start-that-does-not-grow.md) assumed 5 million pages. The slowest runs here already took so long.
- **That the cap on old blocks could simply go.** A 32nd of 180 GB would be five days of blocks. But an opening in a heal, after damage or in a replay still reads all of them, so the time after a kill would grow.

## What still stands in the way

- The compaction before a heal took longer than two new joins, and made room that the heal did not use: the folder ended at 24.3 GB. The room should follow from the blocks' real sizes.
- After a long absence, a new join is quicker than either way back. A node does not choose it, and would need the disk for two states to keep its root meanwhile.
- The index is loaded and hashed whole at each start.
- A server's following takes half of its volume.
- Pages of accounts had 8 kB here, and would have 71 kB. [With those a volume runs out of bytes first](one-read-for-a-cold-change.md#pages-as-large-as-at-180-gb), so the figures for a kill and for a server may be too hopeful.
