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

FIO

## Loss

The development machine has no netem. A relay that made its own lossy TCP connection would have kept the nodes where they were, but a node's choice of congestion control or buffers would then mean nothing.
So a run with `loss` gets a network namespace, in which routes send the packets of lossy connections through a TUN device. They book the same timetables as the other connections, so a link is still one link.
The lab opens every door and HTTP port outside as well, so `network.toml` still works.

TCP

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

PACE

## Two faults

- A peer that dialled a node started by hand reached it directly. The shim now sends such a dial through the lab. Refusing it would have been shorter, but would have made every such node unreachable.
- The chain dropped requests while 2 MiB were unsent. It now queues them.

## 0.3.0 on the new scenarios

BASE

## Tests and judges that changed

- The checker allows block numbers from the end of the chain's past on, and leaves the ageing blocks out when it looks for refetched bytes. Without a past nothing differs.
- The test of the chain's window shares its setup with the new test of large blocks. The property tests of the state also draw `values = "real"`. The disk's tests pass one more folder.
