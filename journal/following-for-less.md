# Following for less: one buffer, fewer wake-ups, and prefetching late

**Status: partly replaced.** The index [no longer](fewer-mechanisms-in-the-store.md#deleted) sets a cell from where the last one was.

**The problem.** Eight nodes on a one-core machine spent all of it on following. With 50 followers of 200 million leaves a node
took 77 ms a root: 57 in the writer, 10 in the network and 6 in the engine. The aim is 45, and 80 with a cold page cache.

Unless it says otherwise, a figure is from a virtual Xeon of 32 cores under a load of 70 to 500, where one binary varies by a
quarter. So the binaries that are compared ran at the same time, and for the store alone on the same core.
[What a node costs](results-before-0.4.0.md#following) has the commands. In all, a node went from 79 ms to 66, and from about 104 to 87 with a
cold cache: **both aims are missed**.

**The first guess was wrong.** Each change reads and checksums its whole page, 22 MB for a block of 158 kB, and that was taken to
be the main cost. It is a sixth to a quarter of the writer. Keccak is an eighth, and no other line of the source is above 3%.
Most of the rest is waiting for memory that nothing has touched since the last root.

## What was kept

| change | before | after |
|---|--:|--:|
| Read every page into one buffer, and keep only the subtrees that change (`pages/patch.rs`); the store alone | 44.4 ms | 40.7 ms |
| Set the index's slots from where the last one was; hash its branches in step, as leaves are. With the row above | 44.0 ms | 39.0 ms |
| Ask the device for a chunk of pages just before it is read, not for the whole block at first; a cold node | 100 ms | 73 ms, over the first 80 roots |
| Sleep between roots; a node with 24 peers and one change a root | 19.2 ms, 211 wake-ups a second | 8.7 ms, 64 |

*Prefetching.* A block's pages were all asked for at its start. A cache that is short of room dropped many before their turn,
and those were then read one by one. Asking later is also less code.

*Sleeping.* A wake-up costs about 45 µs on a virtual machine with cold caches, whatever it does. The engine ticked every 50 ms, three
threads of the store looked five times a second whether to stop, and the dialler and discovery went through all known nodes four
times a second. Verifying one block woke a pool of eight threads, which then spun. Now the engine says when it next needs a step,
the store's threads wait on a channel, a node that has its peers looks at the others every two seconds, and the engine's own
thread verifies one small block. Those tables hold 1,024 and 256 nodes at most, so a larger network costs no more.

## What was not

**Reading only what a change needs.** A page would start with its subtrees' hashes, offsets and checksums, and a change would read
those and then one subtree. Only the reads were tried, on the store's own files, with a tenth of the page as its first part:

| µs of CPU a page | 4.7 kB | 15 kB | 33 kB | 100 kB |
|---|--:|--:|--:|--:|
| cached: whole; in two parts | 2.0; 1.8 | 3.5; 2.1 | 6.3; 2.4 | 17.7; 3.9 |
| cold: whole; in two parts | 7.6; 8.8 | 13.3; 11.1 | 24.7; 14.2 | 60.3; 17.8 |

At 200 million leaves a block changes about 1,500 pages of the first size and 900 of the second, so this would save about 2 ms, for
a new format and a second checksum in every join. At 1.5 billion leaves the pages of accounts have the third size, and it would save
about 8 ms cached and 18 cold. It is the next thing to try there.

| also tried | | |
|---|---|---|
| huge pages for the whole heap | 45.0 ms with and without | The [earlier gain](cost-of-a-change.md) did not repeat. |
| chunks of a third, or three times, the size | 47.1 and 52.3 ms, against 47.3 | |
| a ping after five silent seconds, not three | 0.5 ms of 8.0 | It leaves a slow link less time to answer. |

## Memory

A node under the lab's reads, at root 220. About 230 MB is in use. The rest is what mimalloc keeps for each thread and size of block.

| | peak MB | cost | |
|---|--:|---|---|
| before | 322 to 337 | | |
| it gives memory back at once | 264 | 67 ms a root, from 55 | no |
| it gives memory back after 0.1 s | 309 | 600 more page faults a root | no |
| it keeps no empty pages (`MI_RETIRE_CYCLES=0`) | 284 to 288 | a joiner's CPU up 7% and its servers' 14%, in five pairs of joins | no |
| its pages are a quarter of the size | 290 to 300 | smaller than the pages of some ARM kernels | no |
| idle threads hand back what they keep, and a snapshot is written record by record | 315 to 329 | none that showed | kept |

So the aim of 300 MB is missed under reads. What is left to try is less undo data: about two fifths of it are the hashes of
branches, which could be computed when an old root is read.
