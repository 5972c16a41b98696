# Small calls wait for the disk together

**Problem.** A call may take about 100 MB, so a node with `--memory 256MiB` has two threads for calls, and one client gets one of them. On a cold store that thread waits for each read, with the volume idle behind it.
One client got 300 calls a second from a volume of 3,000 I/Os. The aim was 1,500.

| option | against it |
|---|---|
| More threads | Each could take 100 MB. |
| A call gives up its turn during a read | It keeps its memory meanwhile, and the turns are what bounds that. The read cannot see how much the call has, or whether the read will wait at all. |
| A cold read ends the call, which runs again once the page is cached | A call with *n* cold reads runs *n* times, and the store would need reads that never block. |
| **Every call begins within small limits, on one of 16 threads** | A large call runs twice, the first time for a few milliseconds. |

Only the last was built. Its limits are in `evm/src/small.rs`. Gas bounds most of them, but cannot simply be lowered, since a contract sees its gas. So the call has all its gas, and a watcher counts what it has spent.

A small call must never give another result than a large one. revm fails only the frame that passes its limit on memory, and an estimate treats some failures as "enough gas". So the watcher keeps a flag,
which ends the whole call whatever its run made of the limit. The gas counts over all runs, since an access list that never settles would otherwise grow for 5 s.

By arithmetic a small call takes 4 MB at most, and 16 of them about as much as the large threads' 128 MiB each leave unused. A code that is too large is found by its size in the index, before it is read.

## Result

`balanceOf` of random holders on 32 connections, in a tree of 10.5 million slots that has had 500,000 changes. The node had 160 MiB with its page cache, `--memory 256MiB`, and a volume of 3,000 I/Os a second and 1 ms.
The node, the volume and the client shared three cores of a busy machine. Each run lasted 6 s, and the answers were not compared.

| | calls a second | p99, ms | from eight clients | `eth_getStorageAt` | anonymous memory, MB |
|---|---|---|--:|--:|--:|
| before | 721, 748, 707 | 199, 189, 198 | 1,280 | 2,852 | 89 to 101 |
| **now** | 2,589, 2,323, 2,125 | 54, 64, 71 | 2,618 | 2,706 | 122 to 132 |

The first row is above 300 because [a cold read now takes one I/O](one-read-for-a-cold-change.md), and because this state is smaller than that of the first measurement. Calls now come near plain reads, whose limit is the volume.

## What is left

- A large call still holds one of the few threads while it waits. That includes any call which reads over 1,400 slots, or runs a costly precompile.
- The reads of one call still come one after another.
