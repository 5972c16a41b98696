# Earlier results for speed, cost and attacks

**Replaced** by [speed](results-before-0.4.0.md#how-fast-a-join-is), [cost](results-before-0.4.0.md#what-a-node-costs) and [under attack](results-before-0.4.0.md#under-attack). After the first section come those pages as they stood before,
so their *now* and *present code* are of older commits.

## Runs of the last set that gave no figure

**The disk filled in the second and third round of 0.1.0.** Four scenarios ran side by side with 50 GB free. `gang` and `treadmill` ended without a report both times, and `one-core` once.
Its other run took 111.2 s, a wire ratio of 1.367, and failed: bad peers had exited, servers lagged 52 roots, and the lab counted roots that they refused as violations. `9d9b6df1` did not fill the disk.

**Three runs of `heal-storm` on nine cores each were killed by our own time limit** after 187 s, before their reports (`cdd8df43`, seeds 8118 to 8120). All their joiners had synced. On all cores a run takes 178 s.

## How fast a join is

The *wire ratio* is a join's time over that of a plain copy from trusted friends on the same link. The plain copy is
**calculated, not timed**: the state's flat size over the link's rate ([the lab](../docs/testing/lab.md#the-report); `--plain-copy` times
a real one). A ratio can be under 1 because packed replies are smaller than the flat state. How much depends on the state,
since [most of the saving](sending-less.md) is in contracts' low-numbered slots. In
`larkspur-lab run testing/scenarios/unlimited.toml --scale 0.25`, with four peers and at commit `1eaf856`, the joiner received 0.898 of the flat size;
with `contracts = 10_000` in place of 600,000, it received 0.966 (one run each).

### Crowds, large blocks and heavy chains

Real processes at full size, by `larkspur-lab run`, on a virtual AMD EPYC with 32 cores that ran nothing else. The validators signed their blocks' chunks. Each is one run unless it says otherwise,
and no promise was broken. A crowd is compared with its [bound](../docs/testing/lab.md#the-report). [The journal](first-runs-of-crowds-and-chunks.md) has the commits and every run.

| scenario | aim | result | |
|---|---|---|---|
| `flash-crowd`: 100 joiners and four servers | median 1.25, slowest 1.5 | medians 1.00, 1.01 and 1.23; slowest 1.15, 1.06 and 1.36. In the third run the host withheld cores | |
| `large-blocks`: 3 MB on home uplinks | wire ratio 1.2; 99% of roots within 12 s | 1.05; 6.1 s | |
| `home-blocks`: 800 kB, a third hostile | 1.1; 6 s | 1.02; 3.5 s | |
| `heal-storm`: a third of 108 nodes heal at once | 99% of the others' roots within 2 s | 1.2 s | |
| the same on nine cores | the others stay within three roots; all are back in 30 s | 4, 3 and 4 roots; 29.6, 28.9 and 31.1 s (three runs side by side) | **missed** |
| `fast-chain`: 25,000 changes a second | 1.0, and then within three roots | [0.94, and two roots](joining-a-heavy-chain.md) | |
| `peak-chain`: 50,000 | 1.1 | 1.00 | |

### A lone join, against 0.1.0

`c6ddbc0f` and `ac82a9cd` in turn, each in its own lab with `--scale 0.15` and `linger = "1s"`, on such a machine with AVX2. **The present code is about half a second slower**, and its servers take more processor time.

| scenario | join, s: 0.1.0 | now | joiner's CPU, s: 0.1.0 | now | servers' CPU, s: 0.1.0 | now |
|---|--:|--:|--:|--:|--:|--:|
| `standard` | 12.0, 11.9, 12.0 | 12.6, 12.5, 12.6 | 21.2, 16.7, 18.9 | 17.3, 16.8, 14.8 | 21.7, 18.0, 19.8 | 23.3, 22.7, 20.9 |
| `giant` | 7.0, 7.3, 7.1 | 7.5, 7.6, 7.5 | 4.9, 5.0, 5.3 | 4.7, 4.6, 4.2 | 11.4, 11.7, 13.2 | 19.7, 18.6, 17.6 |
| `gang` | 11.6, 13.1, 11.7 | 13.4, 13.1, 12.3 | 3.9, 3.9, 3.7 | 4.0, 3.9, 4.1 | 9.4, 9.0, 9.0 | 10.5, 9.8, 10.2 |

Where the processor is the limit it is quicker. `eight-cores --scale 0.3` took 3.9 to 4.3 s against 4.4 to 4.7, and its servers took 5.9 to 6.1 s of processor time against 7.3 to 8.9.

### Fast links

    larkspur-lab run testing/scenarios/eight-cores.toml

On a virtual AMD EPYC with 32 cores, AVX2 and no AVX-512, which ran nothing else. The two joiners ran in turn, from the same servers. Every run was audited.

| scenario | aim | wire ratio: 0.1.0 | now | ns a leaf: 0.1.0 | now | peak MiB now | |
|---|--:|--:|--:|--:|--:|--:|---|
| `eight-cores`: 10 Gbit/s, default settings | 1.0 | 2.84, 2.20, 2.07 | 1.95, 1.85, 2.00 | 529, 481, 480 | 435, 413, 456 | 551, 499, 513 | **missed** |
| `twenty-five-gig`: sixteen cores | 1.5 | | 4.12 | | 503 | 839 | **missed** |
| `one-core --seed 31`: 1 Gbit/s | 0.95 | | 1.26 | | 504 | 336 | **missed** |

`eight-cores` wrote about 1,000 MiB a second, and `twenty-five-gig` 1,400, until 8,400 MiB were on disk. From there both wrote 400, as 0.1.0 did. Where we sampled such a fall,
[the virtual disk had slowed down](the-slow-end-of-a-fast-join.md). Joins without it gave 1.39, 1.75 and 1.36 for `eight-cores`, and 2.46 for `twenty-five-gig`. With AVX2, Keccak is half of a joiner's processor time.

### Against the previous version

Commits `1eaf856` (*before*) and `c32bedc` (*now*) in turn, three times each, on a virtual AMD EPYC with 32 cores, AVX2 and no AVX-512, which ran nothing else.
The states are at full size, and joiners roll forward, as they do by default. Every run is given, and the worst counts. All joiners that finished were audited, and no promise was broken.

    make bench                                            # every case three times; --help lists cases and flags
    taskset -c 13-22 scripts/bench treadmill --runs 1     # one case on some of the cores, as here

| scenario | aim | wire ratio before | now | |
|---|--:|--:|--:|---|
| `standard`: 200 million leaves, 1 Gbit/s, 16 of 50 peers bad | 0.97 | 0.927, 0.913, 0.913 | 0.912, 0.909 | two runs |
| `ten-gig`: 10 Gbit/s, twelve cores, with `seed = 2` | 1.5 | 7.13, 3.80, 3.63 | 1.72, 1.35, 1.54 | **missed** |
| `one-core`: 1 Gbit/s on one core | 1.1, with AVX-512 | 1.53, 1.41, 1.41 | 1.20, 1.31, 1.23 | [1.02 with AVX-512](results-before-0.4.0.md#what-a-node-costs) |
| `treadmill`: the pivot is lost again and again | 1.0 | 0.927, 0.928, 0.929 | 0.926, 0.926 | two runs |
| `churn`: 5,000 changes a second | 1.03 | 0.960, 0.954, 0.955 | 0.946, 0.943 | two runs |
| `giant`: 50 thin peers behind one tree | 1.0 | 1.13, 1.15, 1.05 | 0.942, 0.943, 0.954 | |
| `gang`: 16 of 50 peers collude | 1.1 | 0.918, 0.915, 0.914 | 0.913, 0.913, 0.913 | |
| `returning`: a node that was away for almost four windows, in seconds | 12 | 10.8, 10.9, 10.9 | 10.9, 10.9, 10.8 | |
| `unlimited`: 20 million leaves and no limit on the link, in seconds | | 7.8, 3.8, 4.0 | 3.0, 2.6, 3.0 | |

The third runs of `standard`, `treadmill` and `churn` ended when the machine's disk filled. `home` was started too, and cut off for time in every round.
The first round was slow for both versions where the disk is the limit, as it has been on each new machine.

| medians, or the worse of two | joiner's CPU, s: before | now | its peak memory, MiB: before | now | servers' CPU, s: before | now |
|---|--:|--:|--:|--:|--:|--:|
| `standard` | 147 | 126 | 409 | 440 | 161 | 118 |
| `ten-gig` | 140 | 111 | 1,558 | 821 | 49 | 30 |
| `one-core` | 114 | 100 | 365 | 379 | 211 | 143 |
| `treadmill` | 28 | 24 | 136 | 134 | 203 | 154 |
| `churn` | 25 | 22 | 268 | 209 | 169 | 146 |
| `giant` | 36 | 32 | 158 | 151 | 100 | 62 |
| `gang` | 23 | 20 | 147 | 141 | 64 | 48 |

No server lagged more than 2 roots; in `giant` they had lagged 4. No estimate of the time left was both off by over 20% and outside its range.
`ten-gig` gives its joiner `--memory 4GiB` and `--checkpoint-bytes 1GiB`. Four runs at `ea33ccc`, on another such machine and with its own seed, gave 1.66, 1.37, 1.34 and 1.41.
[The journal](ten-gigabits.md) says where it waits, and what was tried.

`unlimited` and `ten-gig` had the machine to themselves. The rest ran side by side, and so shared the disk and the memory bus:
`standard` and `one-core` on 13 cores; `treadmill`, `giant` and `returning` on 10; `churn` and `gang` on 9.

**`crowd`**, in which 100 nodes join while a fifth of the servers fail, was run in the same way on all cores, but with commit `bdd23d9`. The slowest 1% took 0.72, 0.69 and 0.78,
against 0.77, 0.82 and 0.74 before. That is so low partly because bad peers helped: the plain copy counts nothing from sly peers, or from joiners that have finished.

[Under attack](results-before-0.4.0.md#under-attack) has `laggard`, `waster` and `siege`, and [Cost](results-before-0.4.0.md#what-a-node-costs) has 1.5 billion leaves and the comparison with go-ethereum.

### By healing alone

With `--roll-forward never` a joiner applies no blocks until it is synced. These are single runs of the earlier commit `ea33ccc`, on such a machine.

| scenario | aim | wire ratio |
|---|--:|--:|
| `treadmill` | 1.03 | 0.923 |
| `churn` | 1.12 | 0.967 |
| `giant` | 1.0 | 0.949 |
| `home`: 12 Mbit/s down, 1 up, one core | 1.1 | 1.017; 0.98 by default |

### Older figures

The whole of `make bench`, both ways, has not been run on the present code, nor has a timed copy. [speed/runs.csv](speed/runs.csv) has the last such set, of commit `4f3b6d3`. Its label `default` is
the default settings, `now` is `--roll-forward never`, and `old` is `4db00000`, which kept its state in RocksDB. `scripts/plot rates docs/results/speed/runs.csv now` draws its rates:

![The rate during every run with --roll-forward never](speed/timelines.svg)

[speed/runs-6f274f59.csv](speed/runs-6f274f59.csv) has the set before that, and the figures of [the first version](first-version.md). Only it has `standard` with a third of the honest peers
killed twice, which cost 0.5% at most, and with the joiner killed, which was verifying again 0.35 s after its restart.

## What a node costs

For a whole node, by the kernel's count, with 200 million leaves (10.2 GB) unless it says otherwise.

| | on RocksDB | aim | measured | |
|---|--:|--:|--:|---|
| following: CPU a root of 2,000 changes | 222 to 280 ms | 45 ms | 64 ms | **missed** |
| the same, with the page cache dropped again and again | 546 to 703 ms | 80 ms | 89 to 92 ms | **missed** |
| following: written a root | 0.5 to 2.4 MB | 4 MB | 0.7 to 1.5 MB | holds |
| following: peak memory over 3,000 roots | 410 MB | 300 MB | 292 MB on 4 cores; 321 on 24 | **missed** on many cores |
| following: a block's bytes received, over its size, in `giant.toml` | | 1.2 | 1.12; 1.27 for the worst node | holds on average |
| steady state (the store alone): written a root | | 8 MB | 5.0 to 5.6 MB | holds |
| steady state: disk, less 128 MiB, over `flat_bytes` | | 1.5 | 1.37 to 1.40 | holds |
| from finding a damaged page until synced, at 50 million and 1.5 billion leaves | | 10 s | 0.7 to 1.1 s | holds |
| joiner's disk over `flat_bytes` | 1.06 | 1.2 | 1.15 to 1.18; 1.23 in `churn.toml`, 1.27 in `gang.toml` | **missed** in those two |
| joiner's writes over `flat_bytes` | 1.33 | 1.3 | 1.16 to 1.18; 1.22 and 1.26 in those two | holds |
| joiner's memory, at 1 Gbit/s | 521 MiB | 512 MiB | 366 to 375 MiB, on one core and on four | holds |
| the same at 10 Gbit/s on twelve cores, with the default settings | | 512 MiB | 572 to 595 MiB | **missed** |
| `one-core.toml`, wire ratio, with AVX-512 | 1.77 | 1.1 | 0.93, 1.02, 1.02 | holds |
| a server's CPU for a leaf sent, from a fresh store | | 80 ns | 142 to 152 ns; 118 to 130 with no limit on the link | **missed** |
| the same when every page has been changed | | 130 ns | 154 and 187 ns | **missed** |
| reads on two cores while serving a joiner at 1 Gbit/s, p99 | 5 to 6 ms | 2 ms | 2.2 to 2.9 ms (p50 0.7); up to 3.3 at the oldest of 128 roots | **missed** |
| times better than go-ethereum, by medians: join; joiner's CPU; servers' CPU; heal | 22; 23; 8; 12 | 30; 40; 15; 20 | 29; 36; 10; 18 | **missed** |

The machine was a virtual Xeon of 32 cores with AVX-512, shared with other work at a load of 20 to 300. The same binary's CPU
varied by a third from one minute to the next. **Unless several are given, a figure is of one run**, and the runs were made
with the code of several commits of one day. The RocksDB figures for following were taken on the same machine in the same way;
its others are older. Not measured since the store was replaced: a join with a cold page cache.

### Following

    make build
    scripts/follow-cost 300 150 testing/scenarios/followers.toml
    scripts/follow-cost 3000 300 testing/scenarios/following.toml --seed 32
    scripts/follow-cost --cold 300 100 testing/scenarios/following.toml --seed 32

These figures are from the shared Xeon, at a load of 50 to 165, with the code from commit `f14885d` to `bb5923f`. None is from a quiet machine.

The first command needs about 30 GB of disk and 14 GB of memory, which were not free. So it was run with `count = 8`, and apart from that with all 50 nodes
on a small state (`--scale 0.002`), which has blocks of as many changes:

| | CPU a root | the writer | network | engine | answering `/status` | wake-ups a second | peak memory |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8 nodes, roots 150 to 300 | 64 ms | 49.5 | 6.5 | 2.0 | 4.3 | 62 | 267 MB |
| 50 nodes on the small state, roots 20 to 40, two runs | 45, 56 ms | 34, 43 | 5.6, 6.3 | 3.2, 3.6 | 1.6, 1.8 | 80, 83 | 63 MB |

The second was run on 24 cores, with a root every 200 ms:

| roots | CPU a root | written a root | peak memory | disk |
|---|--:|--:|--:|--:|
| to 300 | 49 ms | 0.75 MB | 286 MB | 12.1 GB |
| to 1,500 | 51 to 53 ms | 0.85 to 1.40 MB | 290 MB | 13.2 GB |
| to 3,000 | 54 to 59 ms | 1.05 to 1.51 MB | 321 MB | 14.9 GB |

That peak was passed once, between roots 1,500 and 1,800, and we did not find out why. After root 2,400 the node had 292 MB. On four cores, with a root
every 300 ms, its peak was 292 MB over all 3,000.

The third command gave 91, 89 and 92 ms for each hundred roots. Of those, 12 to 13 ms answer the lab's checker, which reads from the node all the while.
The store alone, applying blocks without a pause, takes 41 to 42 ms a root and 220 MB:

    cargo run --release --example following -- testing/scenarios/standard.toml STATE BLOCKS --roots 300 --every 100

[The journal](following-what-is-left.md) has the profiles, and what was tried.

**The steady state** is that of `testing/scenarios/steady.toml`: 20 million leaves under uniform changes, which is the worst case for
cleaning. It was run by the same example, with `--unshared --roots 5000`. See [the bound on the data folder](a-bound-on-the-disk.md).

**A block's bytes** are from the request logs of `larkspur-lab run testing/scenarios/giant.toml --log-requests --logs DIR`: all answers with blocks, over the
size of the distinct blocks that each node was sent. That is 47 nodes and 24 blocks, over uplinks of 10 Mbit/s that a joiner fills.

### Recovery

    scripts/recovery --scale 0.25 --datadir DIR --lab-dir /dev/shm/lab
    scripts/recovery --scenario testing/scenarios/production-size.toml --roots 100 --repeats 1 --datadir DIR --lab-dir /dev/shm/lab

Seconds until the node is ready. Its files are dropped from the page cache before each start.

| | 50 million leaves (2.9 GB), four cores of the shared Xeon, three runs | 1.5 billion (67 GB), an idle EPYC with 32 cores, one run |
|---|--:|--:|
| for comparison, a plain read of the files on one thread | 4.2 to 4.8 | 118 |
| after a clean stop | 0.5 to 0.7 | 3.4 |
| after a kill | 2.8 to 4.0 | 36.9 |
| after a kill and a flipped bit | 3.6 to 4.5 | 40.3 |
| the same, with the bit in the last file | 5.2 to 5.6 | 79.7 |
| from a running node's finding a damaged page | 0.7 to 1.0 | 1.1 |

After a kill every file is checked once, and that is faster than the plain read. The node follows meanwhile, and says how far the check has come.
A flipped bit in the last file takes [the full repair](../docs/design/recovery.md#damage).

### Joining

    larkspur-lab run testing/scenarios/one-core.toml
    larkspur-lab run testing/scenarios/standard.toml
    larkspur-lab run testing/scenarios/ten-gig.toml --seed 2

At commit `376bb10`, under a load of 55 to 75. In the first two the joiner had cores to itself, but not the disk. Every run was audited.

| | wire ratio | CPU, ns a leaf | peak memory, MiB | pivots |
|---|--:|--:|--:|--:|
| `one-core` | 0.93, 1.02, 1.02 | 366, 408, 409 | 375, 372, 366 | 5, 6, 4 |
| `standard`, on four cores | 0.93 | 531 | 375 | 2 |
| `ten-gig`, which sets `--memory 4GiB --checkpoint-bytes 1GiB` | 2.97 | 348 | 802 | 4 |
| the same with the default settings | 3.42 | 381 | 595 | 11 |

The one core is busy for 96 to 99% of its join, so there is little to spare: on a core that other work shared, commit `461cd64` had a ratio of 1.23.
`ten-gig` shared its cores and its disk here, so its ratio says little. [Speed](results-before-0.4.0.md#how-fast-a-join-is) has it on a quiet machine, and the joins with AVX2.
On that link half of the memory [is the allocator's](a-joiners-memory.md). The lab is not the limit: on four cores of its own, `larkspur-lab links` carried
9,999.7 Mbit/s over eight connections with 2.4 of them, and 31 Gbit/s over sixteen connections with no limit.

Two scenarios of 20 million leaves **miss the aim for the disk**. A store that was never changed takes 1.12 times `flat_bytes` for its pages and code, and
4% more at this size for its snapshot and reserve. On top of that, by `larkspur db stats`:

| | disk | written | what it has besides |
|---|--:|--:|---|
| `churn.toml` | 1.23 | 1.22 | 37 MB of deltas and 60 MB of garbage, from 10,000 changes a root |
| `gang.toml` | 1.27, 1.27 | 1.26, 1.26 | for its 300,000 small codes: 54 MB of commit records with their debts, and 29 MB more of snapshot and reserve |

That garbage is about 5% of the log, and is spread over its files. Cleaning it would write twenty bytes to free one, and miss the aim for writes by far more.

### Serving

    scripts/join-cost testing/scenarios/one-server.toml
    scripts/join-cost testing/scenarios/one-server-aged.toml

One server on two cores sends 20 million leaves to one joiner, and is read about 300 times a second meanwhile. The reads are timed by their client, which is in Python.
The first row is of commit `ca179bd`, and the others are of commits shortly before it. The load was 55 to 125.

| | CPU a leaf, ns: answering | sending | p99 of reads, ms: newest root | oldest |
|---|--:|--:|--:|--:|
| a fresh store, at 1 Gbit/s | 97, 96, 91 | 55, 53, 51 | 2.5, 2.9, 2.2 | 2.5, 2.3, 2.5 |
| the same, without `downlink` | 82, 91, 84 | 36, 39, 39 | 5.8, 1.9, 2.6 | 5.8, 2.1, 2.2 |
| every page changed, and 128 roots held | 100, 128 | 54, 59 | 2.6, 3.0 | 3.0, 3.3 |

The oldest root of a fresh store is only a few roots old. Of the reads in the first row, nine in ten took under a millisecond. In a trace of the scheduler, two of the
HTTP threads' 8,000 turns on a core waited over 0.8 ms, and six of the client's 2,700. So part of the tail is the busy machine's, but no quiet run has shown how much.

On a quiet EPYC with AVX2 and without the reads, `larkspur-lab run testing/scenarios/one-server.toml` gave these, in turn with 0.1.0. The threads' times are from `/proc`.

| | answering, ns a leaf | sending |
|---|--:|--:|
| 0.1.0 | 87, 86, 88 | 48, 49, 50 |
| shortly before commit `de1d11f4` | 85, 80, 71 | 56, 53, 49 |

`cargo run --release --example serving_cost -- STORE [--age]` times answering alone, in a thread that never sleeps: 43 to 60 ns a leaf from a fresh store, on a busy Zen 5.
[The journal](serving-in-one-pass.md) has the profile, and what was tried.

### Against go-ethereum

`make bench-geth` at commit `ca179bd`: 20 million leaves, 16 servers, four cores for the joiner, and no limit on the link
([the method](../docs/testing/other-clients.md#the-benchmark-against-go-ethereum)). The joiner's cores were set aside for it. Other work shared the disk and the servers' cores,
at a load of 60 to 70 in the first round and of 120 to 370 in the others.

| | geth from geth | Larkspur from Larkspur | Larkspur from geth | times better: medians | geth's best over our worst | aim |
|---|--:|--:|--:|--:|--:|--:|
| join, s | 80.5, 81.1, 107.3 | 2.8, 6.7, 2.5 | 7.5, 15.3, 7.4 | 28.9 | 11.9 | 30 |
| joiner's CPU, s | 285, 297, 280 | 8.0, 7.8, 7.9 | 19.3, 20.3, 19.1 | 36.1 | 34.9 | 40 |
| servers' CPU, s | 32.0, 33.0, 34.9 | 3.3, 3.6, 3.0 | 22.0, 23.8, 19.5 | 10.0 | 9.0 | 15 |
| heal of 63 roots, s | 37.1, 44.7, 37.3 | 2.05, 5.22, 1.90 | 2.99, 7.77, 2.54 | 18.2 | 7.1 | 20 |
| joiner's peak memory, MB | 4,767, 4,791, 4,935 | 477, 374, 410 | 774, 707, 776 | | | |
| received in the join, MB | 1,175, 1,184, 1,157 | 912, 912, 912 | 1,067, 1,066, 1,062 | | | |
| written, MB | 16,101, 15,472, 11,599 | 1,286, 1,249, 1,244 | 1,997, 2,218, 2,153 | | | |
| on disk, MB | 5,584, 5,652, 5,235 | 1,216, 1,217, 1,208 | 1,442, 1,411, 1,417 | | | |
| received in the heal, MB | 75, 75, 76 | 14, 15, 15 | 78, 87, 79 | | | |

All four aims are **missed**. Three rounds at commit `9fe36e9`, under a steady load of 70 to 95, gave 25, 31, 10 and 18 by medians, and 21, 25, 7 and 17 at worst.
A join from go-ethereum also misses the aims for memory, writes and disk. RLPx's Keccak MAC is [a sixth of its time](millions-of-small-codes.md#a-join-from-go-ethereum-has-the-same-shape). `snap/1` sends no storage with an account, so every contract
becomes a debt, and its page changes again when the storage comes.

### Following go-ethereum

`make bench-follow` follows one geth 100 ms away, on a state of 1.5 million entries. Each block changes about 1,600 of them, as on mainnet,
and its access list has 83 kB. geth and the node share three cores of a busy machine. The ranges are of three runs of ten blocks.

| for each block | received for it | times its list | readable after hearing of it, median | slowest |
|---|--:|--:|--:|--:|
| by its access list | 58 to 59 kB | 0.7 | 132 to 144 ms | 175 ms |
| by healing, as in 0.1.0 and before the fork | 1,713 to 1,720 kB | 20.7 | 1,710 to 1,745 ms | 1,946 ms |

Either way geth also gossips the block's transactions, which adds 50 kB. With those, following by lists takes 1.3 times their size.

When the last two blocks are replaced by one, the new branch is readable after 365 to 432 ms, for 57 kB. By healing it takes 2,118 to 2,201 ms, and 4.2 MB.

    make bench-follow BENCH='-newcomer -without snap/2 -blocks 66 -interval 1s -payments 60 -writes 100'

also has [an empty geth join from the node](../docs/running/interop.md#starting-a-geth-from-a-larkspur-node), over loopback and on the same three cores. In two runs it had the state after 20 and 46 s, and the head 3 s later.

### A larger state

The second command under [Recovery](#recovery), once, at commit `bdd23d9`: 1.5 billion leaves with small values, on an idle EPYC with 32 cores and AVX2.
The peer's copy was in a tmpfs, and the joiner's on the disk. It was verified at the end.

| | aim | measured | |
|---|--:|--:|---|
| the join, of 61.0 GB | | 128 s; 814 s of CPU; 916 MiB | |
| written, and on disk | | 67.0 GB | |
| following: memory | 1 GiB | 553 MiB | holds |
| following: CPU a root, just after a start with a cold cache | | 123 ms | |
| the same, with the page cache dropped again and again | 120 ms | 132 ms | **missed** |
| following: written a root | 4 MB | 0.64 MB | holds |
| from start to ready after a clean stop | 10 s | 3.4 s | holds |

A change reads its whole page, and the pages of accounts are largest at this size. [Reading only a part](following-for-less.md#what-was-not) is
the next thing to try. Serving was not measured at this size.

### Processors

Before the store was replaced, `short/first-join.toml` passed with every node run by `qemu-x86_64 -cpu Westmere`, which has SSE4.2
and PCLMUL and no AVX (give the lab a two-line wrapper as `--larkspur`). For ARM:

    rustup target add aarch64-unknown-linux-gnu && apt-get install gcc-aarch64-linux-gnu
    CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc \
        cargo build --release --target aarch64-unknown-linux-gnu -p larkspur --bin larkspur

That binary passed the same scenario under `qemu-aarch64`. It has not run on a real ARM machine.

## Under attack

What sixteen of fifty peers can do to a node without being caught lying. [The bound](../docs/design/bound.md) says why it is little.

### On a machine with cores to spare

Real processes on a Xeon of 32 cores, at commit `5794042`. Every joiner was audited.

    larkspur-lab run testing/scenarios/laggard.toml

| | aim | runs |
|---|--:|--:|
| `laggard`: the greatest lag of the joiner once synced, and of the servers, in roots | 2 | 1, 1, 1 |
| `waster`: wire ratio | 1.2 | 1.02, 1.03, 1.01 |
| `gang`: wire ratio | 0.94 | 0.913, 0.913, 0.913 |
| `siege`: wire ratio | 1.05 | 0.956, 0.963, 0.953 |
| [false diffs](#one-trick-at-a-time): seconds, where the controls took 12.5, 10.9 and 13.9 | 16.6, by the fastest control | 16.2, 15.4, 16.6 |
| claims of unknown validators: seconds | 101.9 | 83.3 |

### On a crowded machine

These earlier runs were on 24 Xeon cores, which other work kept at a load of 40 to 200. Every run that ended is listed; one of `laggard` was cut short by a full disk.
The first run in each row is of commit `6540b5d` or a few commits later, and the others are of `376bb10`.

| | commit `1eaf856` | aim | runs |
|---|--:|--:|--:|
| `laggard`: the joiner's greatest lag once synced, in roots | 31, and unready | 2 | 1, 1, 1 |
| the same, of the servers | 1 | 2 | 1, 1, 1 |
| `waster`: wire ratio | 1.93 | 1.2 | 1.02, 1.07, 1.03 |
| `gang`: wire ratio | 0.92 | 0.94 | 0.918, 0.915, 0.915 |
| `siege`: wire ratio | 0.98 to 1.03 | 1.05 | 0.996, **1.28**, **1.26**, 0.956, 0.958 |
| laggards with half the uplink, which time their replies to seem fast: any honest node's lag | 12 | 2 | 1, 1, 1 |
| laggards, and the chain pauses for 8 s: any honest node's lag | 12 | 2 | 1, 1, 1 |

`siege` has 319 nodes, and needs spare cores. In its two slow runs the machine had none. Two builds of `6540b5d` with one rule changed gave 1.22 and 1.30 in the same quarter of an hour,
and the last two runs were made once the other work had thinned.

### One trick at a time

A temporary build of the lab switched off all but one of the `waster`'s tricks. The control is one run in which the same peers are honest, or for made-up records absent.
A join may take 1.25 times as long as its control, plus 3 s.

| the sixteen, in seconds | control | allowed | runs |
|---|--:|--:|--:|
| claim unknown validators, on 5 Mbit/s | 79.1 | 101.9 | 83.1, 82.6 |
| gossip, on 3 Mbit/s | 59.5 | 77.4 | 59.2, 58.1, 61.0 |
| send false diffs to a heal, on 3 Mbit/s | 11.4 | 17.2 | 14.4, 16.1, **17.6** |
| twelve sit on a heal's requests, and four make claims | 7.8 | 12.8 | 8.9, 9.3, 9.2 |
| make up discovery records | 23.9 | 32.9 | 24.5, 24.4, 24.7 |

**False diffs miss the aim by 0.4 s in one run.** That heal is only 3.6 MB, so the allowances of sixteen new peers are a large part of it. It took 17.6 s too before
a peer's second request had to wait for it to deliver, and all three runs above have that rule.

### The search

[The search for gangs](../docs/testing/gangs.md) ran three times for 20 minutes on four cores, each time from the finds before, and tried 22,872 strategies.

    larkspur-lab search --time 20m --jobs 4 testing/adversary/strategies/*.toml

The first found a defect. A node that synced within a round trip kept the twelve peers that had answered its dials first, and a near gang then left it 4.3 s behind.
Later answers are now in the draw too. The other two searches ran with that fix, and found nothing over its allowance.

| the worst find | without the gang | allowed | worst of eight seeds |
|---|--:|--:|--:|
| a join on a thin downlink | 72.7 s | 93.9 s | 92.2 s |
| a short join | 4.4 s | 8.5 s | 6.4 s |
| a follower's wait for a root | 0.2 s | 4.0 s | 1.3 s |

With 49 of 50 peers in the gang, every join ended (`--gang 49 --honest 1 --course short --limit 10m`, 1,605 strategies in 6 minutes). The longest took 168 s, where 4.6 is normal.
