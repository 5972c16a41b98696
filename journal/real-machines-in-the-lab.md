# Real machines in the lab: a volume by FUSE, packets by TUN, and a chain with a past

**Status: stands.**

**Problem.** Nearly every figure so far had the state in memory, a young store and a link without loss. A trial with a tenth of the state in memory, on a volume of
3,000 I/Os a second, showed that such a node takes longer to come back than to join. The lab could describe none of that. [The manual](../docs/testing/lab.md#real-machines) has the keys.

**Every figure here is one run on four cores of a 32-core virtual machine that was shared with builds.** Its load average was 40 to 100. The figures show that the limits bind. They are no yardstick for speed.

## The volume

| option | |
|---|---|
| The kernel's I/O throttle | It has separate budgets for reads and writes, and no latency. Under control groups of version 1 it misses buffered writes. |
| The preloaded shim | It cannot see page faults, read-ahead or the page cache. |
| ublk, NBD, the device mapper | The development machine has none of them. |
| **ext4 on a loop device, over one file served by FUSE** | Chosen. The kernel's cache, read-ahead and journal are all real. |

The device reads a shared image, and keeps its own writes in a sparse file. So a volume is ready in a fraction of a second, whatever the store's size, and five nodes take the room of one.

The newest `fuser`, and `tun-rs`, need `nix`, which turns on a feature of `libc` for the whole workspace, the node included. So the lab has `fuser` 0.14, and opens its TUN device by one `ioctl`.

Mounts are in a namespace of the lab's own, loop devices detach themselves, and no setting of a loop device is changed. A memory group is removed by a shell that waits for the lab's end.
The devices start before the first mount: a device that was the last process in that namespace would unmount its own volume while it died, and wait for itself.

Three things would have warmed a cache or spent a budget unfairly. The ledger of `power-loss` now keeps only its hard links on the volume. The copy for a `rollback` is read past the cache.
A backup is verified after the run.

fio with `libaio` and direct I/O, for 2 s each, on a file in the volume. A cell has I/Os a second, MB/s, and the median latency in ms.

| `disk` | load | depth 1 | depth 32 |
|---|---|--:|--:|
| 3,000, 125 MB, 1 ms | 4 KiB reads | 436; 1.8; 1.61 | **2,917**; 12.0; 10.7 |
| | 4 KiB writes | 465; 1.9; 1.24 | **2,983**; 12.3; 10.7 |
| | both at once | 479; 2.0; 1.16 | **2,807**; 11.6; 10.9 |
| | 256 KiB reads | 437; 115; 1.99 | 462; **125.0**; 66.9 |
| | 256 KiB writes | 474; 124; 2.06 | 464; **125.5**; 66.9 |
| only 1 ms | 4 KiB reads | 676; 2.8; **1.12** | 13,440; 55; **1.35** |
| | 4 KiB writes | 262; 1.1; 1.47 | 8,636; 35; 2.28 |
| 50,000, 500 MB, 0.15 ms | 4 KiB reads | 2,490; 10; 0.25 | 16,450; 67; 0.79 |
| | 256 KiB reads | 1,364; 358; 0.40 | 1,872; **495**; 16.7 |
| | 256 KiB writes | 921; 241; 0.35 | 1,863; **492**; 16.7 |
| unlimited | 4 KiB reads | 8,182; 34; 0.04 | 12,055; 49; 1.24 |

A second run of the first volume gave 2,977, 2,988 and 2,863 I/Os a second, and 124.7 and 124.6 MB/s. At depth 1 it gave 353, 734 and 676 I/Os a second, with medians of 1.43, 1.11 and 1.11 ms.
So both budgets bind. At depth 1 the busy machine stalled some requests for milliseconds, and the mean was well under the 900 a second that the best median gives.
**It did not reach 50,000 I/Os a second.** The report counts late I/Os for that reason: they were 1 to 2.4% in the runs below.

## Loss

The development machine has no netem. A relay that made its own lossy TCP connection would have kept the nodes where they were, but a node's choice of congestion control or buffers would then mean nothing.
So a run with `loss` gets a network namespace, in which routes send the packets of lossy connections through a TUN device. They book the same timetables as the other connections, so a link is still one link.
The lab opens every door and HTTP port outside as well, so `network.toml` still works.

Plain TCP streams by `--plain-copy`, into a downlink of 200 Mbit/s, for 8 to 30 s with their slow start. The formula is Mathis's for Reno: 1.22 segments of 1,448 bytes a round trip, over the root of the loss.

| streams | round trip, ms | loss | Mbit/s | by the formula |
|---|--:|--:|--:|--:|
| 1, Reno | 50 | 1% | 2.9 | 2.8 |
| 8, Reno | 200 | 1% | 6.5 | 5.7 |
| 8, Reno | 150 | 0.3% | 17.1 | 13.8 |
| 8, Reno | 100 | 0.1% | 51.5 | 35.8 |
| 8, Reno | 100 | 0 | 185 | the link |
| 8, BBR | 200 | 1% | 163 | |
| 4, BBR, into 1 Gbit/s | 30 | 0.1% | 702 | |

The trial's separate relay gave 5.8, 18.9 and 70.8 for the three lossy rows of eight Reno streams, and 148 for BBR. The last row did not fill its link, probably for lack of cores.
The development machine's default is BBR, and it does not allow CUBIC in a namespace, so **CUBIC was not measured**. Set `congestion_control` to compare runs between machines.

## Aged stores

| option | |
|---|---|
| Import an altered state, and change it back to the first root | Block numbers would stay. But another build could only fetch the result, and would have a young store. |
| Make the missed blocks live, before the clock | Every run would wait for them, and a backup four blocks old would still be fresh. |
| **Give the chain a past, and have each build follow it once** | Chosen. One mechanism makes aged stores and old backups, by the node's own code. |

Three million changes on 17.5 million leaves took about 50 s to make and 100 s for each build to follow. The cache keeps them.

## Real values

By the recipe, a large tree's values have 10.1 bytes and pack to 0.61 under Zstandard's level 1, and 50 codes pack to 0.32. The recipe's own figures are 0.60 and 0.32.
A join of `far-home.toml` by 0.3.0 received 0.87 of the flat bytes, where a sample of mainnet took 0.86. The recipe's accounts with code and no storage, and its small slot numbers, are left out: the other keys decide those.

## The chain's pace

At 100,000 changes a second on 12 million leaves, with no peer, the chain made 32 of 59 roots. It spent 24 µs on a change, a third of that on one thread.
The first guess was that it waited for syncs, but in memory a root still took 702 ms of its 500. A higher priority did not help either (823 ms).
In the first 40 s of `aged.toml` its one thread was already busy for half of the time, since a block of 2,000 changes is not shared among cores.

The chain finds its roots with the very store that the scenario is meant to strain. Stores for parts of the key space would add cores, but also a second first state. A root depends on the seed alone,
so a heavy chain's roots are now worked out before the run, and cached.

The same run then made 61 roots in its 30 s, and passed. Preparing the state and 40 s of roots took 90 s. At that pace the whole of `surge-chain.toml` needs about eight minutes once, and `aged.toml` over half an hour.
**Neither has been run in full since.**

With two peers and a joiner on the same four cores, at a scale of 0.02, the nodes starved the chain, which made 46 of 79 roots. It also stopped at the last known root, because the store refused
a header whose parent had another timestamp than its head. The nodes of a heavy chain now run at a lower priority, and the store gets headers of its own. The chain then kept its pace for the run's 30 s.
The nodes did not: on those cores the honest peer fell 23 roots behind, and the joiner never synced.

## Two faults

- A peer that dialled a node started by hand reached it directly. The shim now sends such a dial through the lab. With 600 ms to the peer, a round trip took 0.2 ms before and 604 ms after. Refusing the dial would have been shorter, but would have made every such node unreachable.
- The chain dropped requests while 2 MiB were unsent. It now queues them. A lone peer that had missed six blocks of 60,000 changes had applied two of them 16 s later. Now it is back in 3.3 s.
  The first test of this passed without the fix: it asked for so few bytes that the blocks were left out. It now checks their size, has a slow link, and fails without the fix.

## 0.3.0 on the new scenarios

Every honest node was 0.3.0. All keys were as in the files, but for the scale, which the disk's room set. **All nodes, the chain, the volumes and the links shared the four cores**, so processor time limited these runs too.
At these scales a store is only one to three times its node's memory. All four runs passed.

| scenario | scale; flat MB | | seconds | bound | |
|---|---|---|--:|--:|---|
| `cloud.toml` | 0.25; 890 | the join | 59.9 | 7.1 | It read its own volume 64,000 times. The honest peers sent 0.41 of the state. |
| `coming-back.toml` | 0.12; 427 | missed 8,000 | 9.2 | 3.4 | By blocks. |
| | | missed 80,000 | 43.7 | 3.4 | By blocks. |
| | | missed 800,000 | 118.8 | 3.4 | By a heal of 87 MB. |
| | | after the kill | 135.8 | | The power cut came before it had answered. |
| | | after the power cut | 100.7 | | |
| `far-home.toml`, BBR | 0.25; 104 | the join | 18.8 | 16.7 | A plain copy took 18.1 s. |
| `far-home.toml`, Reno | 0.1; 42 | the join | 26.8 | 6.7 | A plain copy took 25.2 s. |

The oldest backup was meant to find its blocks at the peers, and did not. A node keeps old blocks in 16 MiB and a 32nd of its state, as far as its size limit has room. Those blocks are about 54 MB, and the peers had kept 15.
They need a scale of at least 0.35. The report now says whether the peers had them, in `missed_blocks_served`.

## Tests and judges that changed

- The checker allows block numbers from the end of the chain's past on, and leaves the ageing blocks out when it looks for refetched bytes. Without a past nothing differs.
- The test of the chain's window shares its setup with the new test of large blocks. The property tests of the state also draw `values = "real"`. The disk's tests pass one more folder.
