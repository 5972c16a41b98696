# Ten gigabits: one write for many replies, packed on all cores, past the page cache

**Status: partly overturned.** Replies are still gathered and written past the cache, but are [packed by the verifying job](packing-where-it-is-verified.md), which has later figures.

**Problem.** On `ten-gig.toml` a join took 29 to 60 s, where the link needs 8.1. Replies were verified on eight threads, but one thread cut
them into pages, packed them, and copied them into the page cache: 215 ns a leaf on a busy Xeon, about half of it the kernel's. Appending
a gigabyte there took 1.6 to 2.3 s of processor time through the cache, and 0.09 s with `O_DIRECT`.

The lab was not the limit. `larkspur-lab links` carries 10,001 Mbit/s from eight sources of 2 Gbit/s, on 2.5 cores. The disk took 1.9 to
2.7 GB/s in direct writes of a megabyte.

## The options for the writer

| | |
|---|---|
| Pack pages in the verifying job, and leave the writer the edges | Not built. Where a page ends depends on its neighbours in the store, and an account's debt on the code that is there. The job would have to guess both, and the writer would need a second path for wrong guesses. |
| Send pages as they lie on disk | Not built. In the store's packing a leaf took 47.6 bytes on the wire, against 43.4 now ([measured](sending-less.md)), so every join that is bound by its link would be a tenth slower. As a second encoding for busy servers it remains open, and is the only way that we see to 80 ns a leaf sent. |
| **Write many replies at once, and plan that write on all cores** | The planner could already share out a large block. It needed to split an empty slot among its children, and to say once what two replies both say. There is still one path to the disk. |

The engine gathers replies only while the store is busy or more are being verified. So a node that keeps up with its link writes each
reply at once, as before, and through the page cache, which blocks and healing then read. Only a write of 6 MiB goes past the cache.
That follows from falling behind, and needs no setting. We first meant to bypass the cache in every download, but a heal would then
read every page from the device.

## What each step gave

`larkspur-lab run testing/scenarios/ten-gig.toml` on a virtual 32-core EPYC with AVX2 and no AVX-512, which ran nothing else. Each row is
from another such machine, except that the two marked † ran in turn on one. A first run is the slowest, as the machine's memory is new.

| | join, s | writer's thread, ns a leaf |
|---|--:|--:|
| before | 60.2, 29.3, 31.3 | |
| gathered writes, planned in parallel, appended directly | 37.1, 30.7, 32.2, 32.6, 32.2 | 95 to 123 |
| no large buffers, and a bound on what waits for the writer † | 22.4, 18.1, 18.1 | 33 to 51 |
| verifying on threads of its own † | 17.0, 17.1, 15.3 | 29 to 35 |
| checksums where a record is packed, and verifying at a lower priority | 19.3, 16.6 | 36 to 47 |

**The design alone gained nothing**, which we had not expected. There were two causes.

- *Page faults.* Each write was copied into one aligned buffer of 40 MB, which the allocator gave back to the kernel and faulted in again.
  That cost as much as the page cache had. Now each chunk keeps its own small buffer, and the appending thread copies them through one of 4 MiB.
- *A queue that fed itself.* With `--checkpoint-bytes 1GiB`, up to 680 MB of accounts waited for the writer, with the codes that they name
  behind them. Each contract that was written meanwhile became a debt, which slowed the writer further. A limit on what a crash may cost is no
  good limit for a queue. Now nothing is asked for while 128 MiB wait.

**Sharing one pool** made each parallel step of a write wait behind replies that take 12 ms to verify.

We then timed the writer's steps. Of 18 s it spent 6.8 in the parallel part, which would take 2.2 on twelve idle cores; 1.5 waiting for
workers to checksum; 1.5 finding pages to prefetch; 2.2 after each write, mostly, we think, on snapshots of the index; and 2.8 on code and debts.
So a record is now checksummed where it is packed, and only its frame is touched once its place is known, and verifying runs at a lower priority.

That last step shows no gain across machines, and was not compared on one. All steps together were: run in turn, the old code took
67.1, 27.2 and 27.2 s, and the new 15.6, 15.4 and 14.4.

## Where that left it

The worst runs took 1.92 times a plain copy on one machine and 2.37 on another, against an aim of 1.5. With AVX2 a join took 610 to 740 ns of
processor time a leaf. The writer ran alone for 44% of the time, and waited for its workers for 35%: about twelve were runnable, but they got on at
the pace of four, and we did not know why. [The next entry](straight-into-records.md) goes on from here.
