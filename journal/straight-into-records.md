# A range goes straight into its records, and the writer does not wait to be helped

**Status: overturned.** Pages are now [packed by the verifying job](packing-where-it-is-verified.md). What it says of waking threads and of AVX2 stands.

**Problem.** [A join at 10 Gbit/s](ten-gigabits.md) still took 1.8 to 2.4 times a plain copy. We timed each step of the writer, and sampled all threads.
Every reply went through the code that edits a page: a list of entries, a search for contracts, a cut, and a second hashing of each page's top node. That
took 107 ns a leaf, nearly always to fill a slot that was empty. And six million tiny storage trees were each copied and sorted on the writer's own thread.

## The options

| | |
|---|---|
| Pack pages in the verifying job | Not built, for the second time. The leaves are in the cache there, which we reckoned at 25 ns a leaf. But the job cannot see the store. Where a neighbour's edge has left a page above the new ones, they would have to be decoded again, or the leaves kept beside them at twice the memory. |
| **Pack them in the writer, without drafts** | Built (`store/write/fresh.rs`). The verifier now hands over every subtree inside the range, with its hash and the indexes of its leaves. So cutting is a walk along that list, and no key is searched for. It is taken only where the slot is empty and one range covers it. All else goes the old way, so there is no guess to take back. |

## What each step gave

`larkspur-lab run testing/scenarios/ten-gig.toml` on virtual 32-core EPYCs with AVX2, which ran nothing else. Each group of rows is from one machine, and ran in turn.
The first run on a new machine is in brackets, since it also waits for the host to supply its memory.

| | join, s | |
|---|--:|---|
| before | 15.6, 15.4, 14.4 | |
| no drafts; one buffer is filled while the other is written | (17.7) 13.6, 13.5 | workers 107 to 60 ns a leaf |
| the same, with 9 verifying threads for the 12 cores | 13.9 | not kept |
| the same, with writes of 12 MB for 32 | 14.2 | not kept then |
| the same, verifying at the lowest priority | 12.1 | not kept |
| tiny trees become edits on the workers; ranges end at round keys; fewer snapshots | (15.1) 13.4, 12.4, 12.4 | the writer's own work 31 to 24 ns |
| the same, with each worker pinned to a core | 13.0, 13.1, 12.4 | not kept |
| the same, verifying at the lowest priority | 12.6, 11.6, 12.0 | not kept |
| our own lanes for AVX2; code copied on all cores; larger files; [a cheaper codec](sending-less.md) | (16.6) 12.2, 11.4, 12.0 | 540 ns in all |
| and all workers woken at once | 12.4, 11.3, 10.2 | |
| and writes of 16 MB, with 80 queued for 128 | 11.6, 11.1, 10.6 | kept: 170 MB less memory, and no stall at the start |

**Why twelve workers went at the pace of four.** We guessed that the kernel stacked them on a few cores, and pinned them. That gave nothing. We guessed
that they waited for reads behind our own large writes, and those took a second in all. It was the waking. When every core is verifying, a woken thread
waits out the running one's slice of a few milliseconds, whatever its priority. A parallel iterator wakes its threads one from another, so a step with
3 ms of work for each took 15. Now the writer wakes all at once and starts without them, and that step takes 4.3 s of a join where it took 6.0.

The lowest priority for verifying did about as much. We did not keep it, because any other busy program on the machine would then stop a join.

**The stall in the first second** was not the code debts alone, as we had thought. A queue of 128 MiB swung between 100 and 250, since requests in flight
do not count toward it. That made 160,000 debts at once, and several hundred megabytes of new memory to fault in.

**Keccak.** We had [counted the library's operations](hashing-by-depth.md) for AVX2 and concluded that there was nothing to win. That was true of the
permutation, and wrong about what surrounds it: the library keeps four states apart, so each call zeroes, fills and transposes them twice. On one Xeon
core held to AVX2, verifying 20,000 slots took 342 ns a leaf, and takes 308 with the lanes kept together.

**Huge pages** for the heap changed no thread's time a leaf beyond the noise (one run each way).

## Left

With AVX2, Keccak is half of the joiner's time, and the twelve cores are busy for most of the join. The link would allow 7.3 s.
