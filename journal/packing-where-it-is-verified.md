# A reply is packed into pages by the job that verifies it

**Status: stands**, but the fall after 8,400 MiB has since been [traced to the virtual disk](the-slow-end-of-a-fast-join.md). What it left undone is in [a later entry](a-joiner-stage-by-stage.md). It overturns the choice of [straight into records](straight-into-records.md).

**Problem.** A join stopped at about 8 Gbit/s whatever it was given, and took 343 to 445 ns a leaf where the hardware allows 85. Replies waited for the writer, which
cut them, had its workers pack leaves that had long left the cache, and then waited for the last append to reach the device.

## The options

| | |
|---|---|
| Pack in the verifying job, and keep the leaves in case the store has something in a page's place | Not built. What waits for the writer would take twice the memory, and the writer's thread would free it. |
| **Pack there, drop the leaves, and unpack a page if it does not fit** | Built (`store/packed/`). We had turned it down twice as a second path for wrong guesses. But unpacking is the decoder that every read uses, and `Page::edit` calls it, so the planner has no new case. |
| Write several blocks of an append at once | Not built: it gains nothing here (below), and a file with holes would be a new state for recovery. |
| **Queue appends, and write them in order** | Built (`files/direct.rs`). The writer no longer waits for the device, and a sync waits only for what came before it. |

Direct writes of 2 GiB into files of 256 MiB on a quiet virtual machine with ext4, in GB/s, two runs each:

| | one at a time | four at a time |
|---|--:|--:|
| 4 MiB, extending the file | 4.5, 4.2 | 3.7, 3.3 |
| 4 MiB, into room from `fallocate` | 4.4, 3.2 | 2.8, 4.1 |
| 1 MiB: extending, and from `fallocate` | 2.2, 3.0 | 2.9, 2.2 |

The kernel already splits a write of 4 MiB into several requests. We did not try a bare NVMe device.

## What else it took

- **A quick writer made the join dearer.** Replies were gathered only while the store was busy, and a small write goes through the page cache. So the writer took them one by one until the
  kernel's copying kept it busy again: 14 of its 42 ns a leaf. Now a flood of replies is gathered whatever the writer is doing.
- **Each large tree read its account's page** from the device, only to learn what its debt already says (`write/owed.rs`).
- **Each contract looked its code up** in an ordered map, which took 8 ns a leaf. A set of known codes beside it took 3 (commit "Pack pages in the job that verifies them"), and went when the index got hash tables.

## What each step gave

A join of 40 million leaves from three peers, on four virtual cores of a Zen 5 with AVX-512, by `perf`, in ns a leaf. Each row is one run under a load of 70 to 390; Keccak's column shows how they vary.
At this size the debts for code at the start weigh more than in a full join.

| | Keccak | verifying, with Keccak | writer | its workers | all threads |
|---|--:|--:|--:|--:|--:|
| before | 80 | 243 | 49 | 43 | 396 |
| packed by the verifying job, and appends queued | 79 | 280 | 46 | 4 | 391 |
| [one pass of hashing](hashing-in-one-pass.md), floods gathered, owed trees | 76 | 229 | 35 | 5 | 332 |
| leaves hashed apart, paths by words | 70 | 210 | 36 | 4 | 313 |

**Moving the packing saved next to no processor time by itself.** We had expected 25 ns a leaf from the cache. But a reply's leaves and its pages each take more than the second cache,
so each of five passes still reads them from the third. What the move gives is a writer that needs no help.

## At full size

`eight-cores.toml` on a quiet virtual EPYC of 32 cores with AVX2 only. The joiner was `c6ddbc0f` and the new program in turn, and the servers were always the new one. The last run was sampled by `perf`.

| | `c6ddbc0f` | now | aim |
|---|--:|--:|--:|
| wire ratio | 2.84, 2.20, 2.07 | 1.95, 1.85, 2.00 | 1.0: **missed** |
| processor time, ns a leaf | 529, 481, 480 | 435, 413, 456 | 0.65 of the old: **missed** |
| MiB on disk after 8 s | 4,962, 6,568, 6,768 | 7,768, 8,372, 7,566 | |
| peak memory, MiB | 589, 632, 611 | 551, 499, 513 | |

One run each of the new program gave 4.12 for `twenty-five-gig.toml`, and 1.26 with 504 ns a leaf and 336 MiB for `one-core.toml` (with `--seed 31`). Both miss their aims of 1.5 and 0.95.

**Every run at 10 or 25 Gbit/s fell to about 400 MiB a second once it had written about 8,400 MiB**, old or new, on eight cores or sixteen. That last quarter took the new program 7 s. The cause is not known.
We guessed at the host's cache of the virtual disk. But on another such machine a plain direct write of 11.7 GB of zeros took 3.0, 3.9 and 3.6 s, and did not slow down. Beside each join, one of 2.9 GB ran at 2.3 to 3.5 GB/s.
The joiner's cores are partly idle over the whole join, so something waits. We have not looked at what is being fetched by then, or at what maintenance the writer does.

## Left

Of 456 ns a leaf with AVX2, Keccak takes 226, building nodes 65, packing 21, decoding 14, the network 25, the writer 24, and appending 14. A ratio of 1.0 on eight such cores leaves 325, so all else would have to shrink to under half.
The writer's 24, against an aim of 8, have no large part: looking up codes takes 4.5, and the rest is spread over debts, the index, edges and snapshots.
One true pass, which decodes, hashes and packs a few hundred leaves at a time, was not built.
