# Results before 0.4.0

**Replaced** by [the figures of 0.4.0](figures-of-0.4.0.md). These are the pages of results as they stood until then, so their *now* and *present code* are of the older commits that they name.
[Earlier results](earlier-results.md) has what came before these.

## How fast a join is

The *wire ratio* is a join's time over that of a plain copy from trusted friends on the same link. The plain copy is
**calculated, not timed**: the state's flat size over the link's rate ([the lab](../docs/testing/lab.md#the-report); `--plain-copy` times
a real one). A ratio can be under 1 because packed replies are smaller than the flat state. How much depends on the state,
since [most of the saving](sending-less.md) is in contracts' low-numbered slots. Before 0.1.0, at `1eaf856`, the joiner of `unlimited.toml --scale 0.25`
received 0.898 of the flat size, and 0.966 with 10,000 contracts in place of 600,000 (one run each).

    larkspur-lab run testing/scenarios/standard.toml --seed 8117 --cache DIR --report report.json

Unless it says otherwise, a figure is by that command at full size, on a virtual AMD EPYC with 32 cores and AVX2 but no AVX-512, which ran nothing else.
In every run of `9d9b6df1` and `cdd8df43` below the joiners were audited, and no promise was broken. [The journal](earlier-results.md) has the older runs, and those that were cut short.

### Against 0.2.0

0.2.0 (`2747e9ce`) and `59a19aa9` ran by turns, three times each, and each scenario alone. Every joiner was audited, and no promise was broken. In the third run of `59a19aa9` the host withheld processors.

| scenario | | aim | 0.2.0 | now | |
|---|---|--:|--:|--:|---|
| `standard`: 200 million leaves, 1 Gbit/s, 16 of 50 peers bad | wire ratio | 0.92 | 0.936, 0.906, 0.906 | 0.906, 0.905, 0.905 | |
| `fast-chain`: 25,000 changes a second | wire ratio | 1.0 | 0.936, 0.933, 0.930 | 0.943, 0.939, 1.056 | **missed** once |
| | the joiner's lag, in roots | 3 | 2, 4, 3 | 3, 1, 4 | **missed** once |
| | the servers' lag | | 4, 2, 3 | 4, 5, 6 | |
| `flash-crowd`: 100 joiners and four servers | the median over the [bound](../docs/testing/lab.md#the-bound) | 1.25 | 1.08, 1.04, 1.06 | 1.13, 1.10, 1.48 | **missed** once |
| | the slowest | 1.5 | 1.25, 1.13, 1.22 | 1.23, 1.24, 1.60 | **missed** once |
| | the servers' lag | 2 | 1, 1, 1 | 1, 1, 2 | |

### A lone join, against 0.1.0

0.1.0 (`c6ddbc0f`) and `9d9b6df1` ran by turns, three times each. The scenarios ran side by side and shared the disk: `standard` on ten cores, `one-core` on six, `gang` on eight, and `giant` and then `treadmill` on eight.
The disk filled in two rounds of 0.1.0, which left it one run of three scenarios.

| scenario | aim | wire ratio: 0.1.0 | `9d9b6df1` | |
|---|--:|--:|--:|---|
| `standard` | 0.92 | 0.942, 0.914, 0.933 | 0.919, 0.934, 0.911 | **missed** once |
| `one-core`: the same on one core | 0.95 | 1.293 | 0.965, 0.990, 0.944 | **missed** twice |
| `giant`: 50 thin peers behind one tree | as 0.1.0 | 1.014, 0.955, 0.969 | 1.048, 1.071, 1.055 | **missed** |
| `gang --scale 0.5`: 16 of 50 peers collude | as 0.1.0 | 0.920 | 0.972, 0.950, 0.935 | **missed** |
| `treadmill --scale 0.4`: the pivot is lost again and again | as 0.1.0 | 0.938 | 0.948, 0.958, 0.954 | **missed** |

`standard` took 74.8, 76.0 and 74.2 s. **The last three are slower than in 0.1.0**, and we have [not found why](the-cost-of-messages.md#slower-lone-joins).
`giant` depends on its servers' cores: with all 32, one run of `6116bfd4` gave 0.964. [Cost](#joining) has these joins' processor time and memory.

### Crowds, large blocks and heavy chains

One run each, of `cdd8df43`. `large-blocks` and `home-blocks` ran side by side, on 18 and 14 cores, and the others alone.
A crowd is compared with its [bound](../docs/testing/lab.md#the-report). Lags are in roots.

| scenario | | aim | measured | |
|---|---|--:|--:|---|
| `large-blocks`: 3 MB on home uplinks | wire ratio | 1.2 | 1.03 | |
| | 99% of roots are applied within | 12 s | 8.3 s | |
| | lag: servers; joiners | 1 | 1; 3 | **missed** |
| `home-blocks`: 800 kB, a third hostile | wire ratio | 1.1 | 1.04 | |
| | 99% of roots are applied within | 6 s | 5.8 s | |
| | lag: servers; joiners | 1 | 2; 1 | **missed** |
| `heal-storm`: a third of 108 nodes heal at once | 99% of the others' roots within | 2 s | 1.3 s | |
| | the others' lag; all are back after | | 1; 5.2 s | |
| `peak-chain`: 50,000 | wire ratio | 1.1 | 1.087 | |

**On nine cores** `heal-storm` should keep the others within three roots, and have all back in 30 s. In three runs of `6d8fdcaa` side by side, with the seeds 8111 to 8113,
the others lagged three roots, and all were back after 23.6, 23.6 and 23.8 s.

In the simulator, at `0db9c2f9` with `--shrink 0.25` and the seeds 52 and 7:

| scenario | median over the bound (aim 1.25) | slowest (1.5) | copies | |
|---|--:|--:|---|---|
| `uneven` | 1.11, 1.25 | 1.57, 1.45 | | **missed** once |
| `thin-servers`, seed 7 only | 1.41 | 1.43 | the servers sent 1.3 (aim 1.5) | median **missed** |
| `site-of-fifty` | 1.60, 1.57 | 1.64, 1.61 | the site took in 1.62, 1.58 of the state (1.3), and 5.7, 7.7 of each block (2) | **missed** |

The simulated heal storm [misses 30 s too](outliving-the-servers.md#many-heals-at-once).

### Uneven crowds

Three runs each of `222bec2c`, by `larkspur-lab run` on 32 quiet cores, alternating with `dfd7e469`. `scarce-origin` ran beside another scenario, and not with the older commit.

| scenario | | aim | `dfd7e469` | `222bec2c` | |
|---|---|--:|--:|--:|---|
| `scarce-origin`: 50 joiners, and a leech | the slowest over the bound | 1.3 | | 1.95, 2.02, 2.04 | **missed** |
| | copies that the servers sent | 1.25 | | 1.80, 1.88, 1.88 | **missed** |
| `own-node`: ten joiners beside a synced node | copies that crossed the site's link | 0.05 | 0.12, 0.10, 0.09 | | **missed** |
| `flash-crowd` | the median over the bound | 1.25 | 1.14, 1.01, 1.01 | 1.13, 1.17, 1.04 | |
| | the slowest | | 1.25, 1.25, 1.18 | 1.23, 1.25, 1.16 | |

These are three runs each of `ef458254`, by the same method.

| scenario | | aim | `dfd7e469` | `ef458254` | |
|---|---|--:|--:|--:|---|
| `thin-uplinks`: 24 joiners with 256 kbit/s up | the median over the bound | 1.0 | | 1.10, 1.14, 1.14 | **missed** |
| | the slowest | | | 1.30, 1.27, 1.23 | |
| `crowd-heals`: forty nodes heal together | the slowest, s | 8 | 33.5, 31.2, 30.3 | 15.3, 13.1, 14.0 | **missed** |
| | the median node's processor time, s | | 6.1, 4.8, 5.0 | 7.7, 6.7, 7.2 | |
| `standard`, a lone join, for comparison | over the bound | 0.92 | 0.910, 0.905, 0.913 | 0.910, 0.906, 0.904 | |

### Cloud volumes

Each node has an aged store of several times its memory, on a volume of 3,000 I/Os a second, 125 MB/s and 1 ms. Only the first two rows are from a quiet machine. Each link has the method and every run.

| | aim | measured | |
|---|--:|--:|---|
| [`cloud`](a-join-on-cloud-volumes.md): the join over its bound | 1.2 | 1.76, 1.74, 1.73 | **missed** |
| the servers' greatest lag, in roots | 2 | 3, 3, 2 | **missed** |
| what one such server sends, Mbit/s | 600 | 465 | **missed** |
| a join from one such server with no limit on I/Os, s | 20 | 18.1 | |
| [from a kill until a read is answered](a-start-that-does-not-grow.md), at 2.7 GB, s | 15 | 5.5, 9.3, 5.7 | 19 at 180 GB, by estimate |
| [back from a long absence](coming-back.md), over a new join, at a quarter of the size | 1.25 | 1.35, 1.16, 1.27 | **missed** |
| [`eth_call` a second from one client](small-calls.md), with 12 million leaves | 1,500 | 2,589, 2,323, 2,125 | |

### Fast links

The joiner was 0.1.0 and `3abb3d20` by turns (its `program` key), with the latter's servers and the files' own seeds. In the third pair the host withheld processors.

| scenario | aim | wire ratio: 0.1.0 | now | join, s | a plain write, s | |
|---|--:|--:|--:|--:|--:|---|
| `eight-cores`: 10 Gbit/s, default settings | 1.0 | 2.07, 1.64, 1.90 | 1.23, 1.24, 1.43 | 10.0, 10.1, 11.6 | 4.9, 4.9, 6.5 | **missed** |
| `twenty-five-gig`: sixteen cores | 1.5 | | 2.36 | 7.7 | 6.5 | **missed** |

The plain write is `dd if=/dev/zero of=FILE bs=4M count=2650 oflag=direct conv=fsync`. In `eight-cores` [the processor is the limit](a-joiner-stage-by-stage.md): the join uses 7.3 of its eight cores.

### Far peers and real values

`far-home.toml` has a link of 50 Mbit/s, peers at 200 ms with 1% loss, and values like mainnet's. These runs add `congestion_control = "reno"`, so the nodes had to ask for BBR. All nodes shared three cores of a busy machine.

| | aim | three runs | |
|---|--:|--:|---|
| wire ratio | 1.1 | 0.875, 0.899, 0.886 | |
| received, over the flat size | 0.78 | 0.815, 0.814, 0.817 | **missed** ([why](compressing-values.md#why-078-is-out-of-reach-on-this-state)) |

### Other joins

`returning`, a node that was away for almost four windows, took 12.9 s in one run of `cdd8df43`, and **missed** its aim of 12. It had five cores, beside three heal storms, and the host withheld processors.

These were last measured **before 0.1.0**, by `scripts/bench`. With `--roll-forward never` a joiner applies no blocks until it is synced.

| wire ratio | by default | with `--roll-forward never`, at `ea33ccc` |
|---|--:|--:|
| `churn`: 5,000 changes a second | 0.946, 0.943, at `c32bedc` (aim 1.03) | 0.967 (aim 1.12) |
| `home`: 12 Mbit/s down, 1 up, one core | 0.98, at `ea33ccc` | 1.017 (1.1) |
| `treadmill` | | 0.923 (1.03) |
| `giant` | | 0.949 (1.0) |

## What a node costs

For a whole node, by the kernel's count. *The EPYC* is the quiet machine of [speed](#how-fast-a-join-is), with AVX2. *The Xeon* had 32 cores and AVX-512, and was shared with other work at a load of 20 to 300;
there one program's processor time varied by a third. **Unless several are given, a figure is of one run.** [The journal](earlier-results.md) has the older runs and their details.

### Joining

These are the runs of [speed](#how-fast-a-join-is), which has their commands and commits.

| scenario | joiners' CPU, s: 0.2.0 | now | a joiner's peak memory, MiB: 0.2.0 | now | servers' CPU, s: 0.2.0 | now |
|---|--:|--:|--:|--:|--:|--:|
| `standard` | 91, 98, 88 | 82, 83, 85 | 369, 349, 344 | 341, 344, 316 | 135, 138, 124 | 121, 122, 126 |
| `fast-chain` | 128, 107, 108 | 105, 113, 160 | 574, 617, 591 | 617, 584, 663 | 479, 479, 471 | 470, 488, 680 |
| `flash-crowd` | 535, 531, 534 | 591, 548, 581 | 146, 135, 135 | 160, 149, 159 | 18, 18, 20 | 21, 21, 20 |

The others were last measured before 0.2.0:

| scenario | joiner's CPU, s: 0.1.0 | later | its peak memory, MiB: 0.1.0 | later | servers' CPU, s: 0.1.0 | later |
|---|--:|--:|--:|--:|--:|--:|
| `standard` | 142, 116, 120 | 87, 93, 81 | 360, 364, 391 | 345, 352, 346 | 145, 124, 133 | 115, 129, 108 |
| `one-core` | 104 | 72, 75, 69 | 361 | 315, 322, 283 | 167 | 121, 131, 113 |
| `giant` | 42, 30, 31 | 23, 24, 22 | 175, 145, 153 | 141, 155, 168 | 88, 67, 70 | 71, 78, 71 |
| `gang --scale 0.5` | 11.6 | 9.9, 10.1, 8.4 | 116 | 123, 123, 121 | 29 | 25, 26, 22 |
| `treadmill --scale 0.4` | 11.2 | 9.9, 10.5, 9.4 | 102 | 109, 117, 115 | 72 | 66, 69, 60 |
| `peak-chain` | | 189 | | 781 | | 593 |
| `eight-cores`, with CPU in ns a leaf | 518, 476, 542 | 366, 368, 420 | 573, 562, 545 | 444, 455, 470 | | |

The aim for a joiner with AVX2 is 0.65 of 0.1.0's processor time, and is **missed**: `eight-cores` takes 0.71 to 0.77. The aim of 512 MiB at 1 Gbit/s is **missed on the two heavy chains**.

| [also at about `3abb3d20`](a-joiner-stage-by-stage.md) | aim | measured | |
|---|--:|--:|---|
| ns a leaf with AVX-512: 40 million leaves, three cores of a Zen 5 at a load of 170 | half of 0.1.0's 429, 494, 399 | 372, 357, 300 | **missed** |
| 342 MB with three million codes of 45 bytes, from one peer, on four cores of the EPYC | 10 s; 512 MiB | 15.6 s; 602 MiB | **missed** |

**Before 0.1.0**, at `376bb10` on the Xeon, a joiner's disk held 1.15 to 1.18 times `flat_bytes`, and it wrote 1.16 to 1.18. `churn` (1.23) and `gang` (1.27) **missed** the aim of 1.2 for the disk.
A join with a cold page cache has not been measured on this store.

### Following

    cargo run --release --example following -- testing/scenarios/standard.toml STATE BLOCKS --scale 0.1 --unshared
    scripts/mesh 50

| shortly before `9d9b6df1` | aim | measured | |
|---|--:|--:|---|
| [the store alone](small-pages-cost-a-block-more.md), with blocks of 10,000 changes, on four cores of the EPYC: CPU a change | 10 µs | 20 to 24 µs | **missed** |
| the same: changes a second, with compaction | 150,000 | 101,000 | **missed** |
| [an idle node](the-cost-of-messages.md#what-is-left) among 50 on a busy Zen 5, ms a second; 0.1.0 took 3.7, 5.4, 4.8, 4.7 | 2 | 3.6, 5.5, 4.5, 4.9 | **missed** |

The rest was last measured **before 0.1.0**, on the Xeon, with commits `f14885d` to `bb5923f`. The state has 200 million leaves, and a root has 2,000 changes.

    scripts/follow-cost 300 150 testing/scenarios/followers.toml      # with count = 8
    scripts/follow-cost 3000 300 testing/scenarios/following.toml --seed 32
    scripts/follow-cost --cold 300 100 testing/scenarios/following.toml --seed 32

| | aim | measured | |
|---|--:|--:|---|
| CPU a root | 45 ms | 64 ms | **missed** |
| the same, with the page cache dropped again and again | 80 ms | 89 to 92 ms | **missed** |
| written a root | 4 MB | 0.7 to 1.5 MB | |
| peak memory over 3,000 roots | 300 MB | 292 MB on 4 cores; 321 on 24 | **missed** on many cores |
| [steady state](a-bound-on-the-disk.md) (the store alone, `steady.toml --unshared --roots 5000`): written a root | 8 MB | 5.0 to 5.6 MB | |
| the same: disk, less 128 MiB, over `flat_bytes` | 1.5 | 1.37 to 1.40 | |

### Proposing and committing

    cargo build --release --workspace --example proposal_cost
    taskset -c 0-3 target/release/examples/proposal_cost DIR LEAVES

This is the time for one block of [a host](../docs/running/library.md): its proposal, header, signature and durable commit. It was measured at `a57b6b70`, on four cores of a quiet AMD EPYC virtual machine with ext4.
The node has no peers, and its state is in the page cache. Each block is proposed once beforehand, untimed, for the root to compare with, so the processor's caches are warm too.
Half of the changes are balances and half are slots of 100 contracts. Half of each kind go to the busiest hundredth of the keys.
The RPC's client runs in the same process, over loopback, and the time that it takes to write its JSON counts. The interfaces take turns.
Each cell has three runs, and each run gives the median of 101 small or 11 large blocks.

| leaves | changes | given as | library, ms | RPC, ms | worst ratio; the aim is 2 |
|--:|--:|---|--:|--:|--:|
| 100,000 | 200 | a list | 8.8, 9.2, 9.1 | 12.4, 12.4, 12.4 | 1.41 |
| | | an encoded block | 7.9, 8.0, 8.2 | 10.2, 10.2, 10.7 | 1.31 |
| | 20,000 | a list | 92, 84, 95 | 162, 147, 159 | 1.77 |
| | | an encoded block | 45, 45, 42 | 59, 54, 60 | 1.43 |
| 10,000,000 | 200 | a list | 9.1, 7.4, 6.3 | 12.5, 10.2, 8.7 | 1.38 |
| | | an encoded block | 7.9, 6.2, 5.5 | 10.1, 8.3, 7.1 | 1.35 |
| | 20,000 | a list | 186, 191, 163 | 263, 219, 223 | 1.41 |
| | | an encoded block | 117, 107, 96 | 141, 124, 112 | 1.21 |

A list takes longer than an encoded block, because the node reads each listed account for the fields that the change leaves out. The slowest single block took 39 ms with 200 changes, and 333 ms with 20,000.

The commit alone, by the library, is quicker if the node still has the proposal's plan:

| leaves | changes | with the plan, ms | planned again, ms |
|--:|--:|--:|--:|
| 100,000 | 200 | 3.8, 3.7, 3.8 | 7.7, 7.8, 7.6 |
| | 20,000 | 26, 27, 24 | 43, 44, 41 |
| 10,000,000 | 200 | 3.7, 3.1, 2.8 | 7.5, 6.0, 5.3 |
| | 20,000 | 42, 40, 34 | 107, 88, 90 |

Proposals on other proposals or on earlier roots, and a state that is larger than memory, have not been timed.

### Serving

Answering and sending, by the threads' times in `/proc`, in `larkspur-lab run` on the EPYC. The aim is 0.55 of 0.1.0's time, and is **missed**.

| ns a leaf | answering | sending | both |
|---|--:|--:|--:|
| `one-server`, at 1 Gbit/s: 0.1.0 | 87, 86, 88 | 48, 49, 50 | |
| by turns with it, shortly before `de1d11f4` | 85, 80, 71 | 56, 53, 49 | |
| `eight-cores --scale 0.3`, shortly before `9d9b6df1` | | | 89, 85, 95 |

[The journal](serving-in-one-pass.md) has the profile. **Before 0.1.0**, at about `ca179bd` on the Xeon, `scripts/join-cost testing/scenarios/one-server.toml` read from a server on two cores while it served a joiner.
99% of reads took at most 2.5, 2.9 and 2.2 ms (aim 2, **missed**). With every page changed (`one-server-aged.toml`) a leaf cost 154 and 187 ns (aim 130, **missed**).

### Against go-ethereum

    make bench-geth BENCH='-scale 0.15 -pairings geth-snap2:geth,larkspur:geth,larkspur:larkspur'

At `4ca88214` on the EPYC, with go-ethereum 1.17.12: 3 million leaves, 16 servers, and four cores for the joiner ([the method](../docs/testing/other-clients.md#the-benchmark-against-go-ethereum)).

| | geth by `snap/2`, from geth | Larkspur from geth | Larkspur from Larkspur |
|---|--:|--:|--:|
| join, s | 9.0, 9.4, 9.1 | 0.9, 1.0, 0.8 | 0.7, 0.5, 0.4 |
| joiner's CPU, s | 30.8, 32.5, 31.6 | 2.5, 2.7, 2.4 | 2.0, 1.4, 1.2 |
| servers' CPU, s | 5.2, 8.0, 7.5 | 4.4, 4.0, 3.9 | 0.7, 0.5, 0.5 |
| peak memory, MB | 1,200, 1,219, 1,148 | 384, 364, 384 | 252, 304, 277 |
| received, MB | 188, 171, 173 | 159, 168, 159 | 136, 136, 136 |
| written, MB | 1,156, 1,231, 1,198 | 299, 279, 275 | 198, 218, 201 |

A join from geth should cost at most 1.5 times one from Larkspur, which is **missed**. With `-scale 0.25 -peers 4 -cores 2 -rounds 2`, on a machine at a load of 200,
it took 2.0 and 2.4 times the processor time, and 1.0 and 1.8 times the memory.

Heals were last compared **before 0.1.0**, at `ca179bd` on the Xeon, with 20 million leaves. One of 63 roots took geth 37.1, 44.7 and 37.3 s, and Larkspur 2.05, 5.22 and 1.90.

### Following go-ethereum

`make bench-follow` follows one geth 100 ms away, on a state of 1.5 million entries. Each block changes about 1,600 of them, as on mainnet,
and its access list has 83 kB. Each row is of three runs. The first is of about `4ca88214` on the EPYC; the second is older, from three cores of a busy machine.

| for each block | received, kB | times its list | readable after, ms: median | slowest (aim 300) | a new branch: readable after, ms | received |
|---|--:|--:|--:|--:|--:|--:|
| by its access list | 58.9, 58.0, 59.0 | 0.71 | 157, 157, 157 | 184, 172, 171 | 328, 258, 246 | 57 to 58 kB |
| by healing, as in 0.1.0 and before the fork | 1,713 to 1,720 | 20.7 | 1,710 to 1,745 | 1,946 | 2,118 to 2,201 | 4.2 MB |

The new branch replaces the last two blocks by one. Either way geth also gossips the block's transactions. With those, following by lists takes 1.31, 1.30 and 1.31 times their size.
[Reads](#how-fast-reads-are) have a comparison of their own.

    make bench-follow BENCH='-newcomer -without snap/2 -blocks 66 -interval 1s -payments 60 -writes 100'

also has [an empty geth join from the node](../docs/running/interop.md#starting-a-geth-from-a-larkspur-node). In two runs as old as the second row, on its three cores, it had the state after 20 and 46 s, and the head 3 s later.
By the guide's steps, go-ethereum 1.17.12 reached the head of a moving chain 8 s after its start, and after 45 s when it had dropped the node once.
That is one run each, with 330,000 accounts and slots, over loopback and on three busy cores.

### Recovery

Last measured **before 0.1.0**.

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

### A larger state

The second command under [Recovery](#recovery), once, **before 0.1.0**, at commit `bdd23d9`: 1.5 billion leaves with small values, on an idle EPYC with 32 cores and AVX2.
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

Serving was not measured at this size.

### Processors

**Before 0.1.0**, and with an earlier store, `short/first-join.toml` passed with every node run by `qemu-x86_64 -cpu Westmere`, which has SSE4.2
and PCLMUL and no AVX (give the lab a two-line wrapper as `--larkspur`). For ARM:

    rustup target add aarch64-unknown-linux-gnu && apt-get install gcc-aarch64-linux-gnu
    CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc \
        cargo build --release --target aarch64-unknown-linux-gnu -p larkspur --bin larkspur

That binary passed the same scenario under `qemu-aarch64`. It has not run on a real ARM machine.

## How fast reads are

`make bench-reads BENCH='-holders 300000 -time 1s'` has go-ethereum 1.17.12, with its default caches, and a node that has joined from it take turns on one core. The state fits in memory, and the chain stands still.
Keys follow Zipf's law, single calls come on 16 connections and batches on four, and every answer is compared. These are medians of three turns, with the worst and the best,
on an AMD EPYC virtual machine that ran nothing else.

| calls a second | go-ethereum | Larkspur | ratio | processor time of one, µs |
|---|--:|--:|--:|--:|
| getBalance, singly | 10,700 (9,800 to 10,900) | 31,900 (31,000 to 33,000) | 3.0 | 92 / 30 |
| getBalance, batches of 100 | 58,400 (46,700 to 65,100) | 277,400 (214,200 to 281,800) | 4.8 | 17 / 3.5 |
| getStorageAt, singly | 8,800 (8,600 to 9,400) | 27,700 (26,900 to 28,300) | 3.1 | 113 / 36 |
| getStorageAt, batches of 100 | 51,400 (48,800 to 53,600) | 229,100 (196,300 to 239,400) | 4.5 | 19 / 4.3 |
| getProof, singly | 4,300 (4,300 to 4,600) | 20,900 (20,500 to 21,500) | 4.9 | 230 / 47 |
| getProof, batches of 100 | 6,300 (4,400 to 6,700) | 31,900 (31,000 to 52,600) | 5.1 | 158 / 31 |
| balanceOf, singly | 5,900 (5,100 to 6,200) | 22,300 (19,400 to 23,200) | 3.8 | 169 / 45 |
| balanceOf, batches of 100 | 21,700 (20,900 to 22,400) | 65,300 (59,700 to 67,100) | 3.0 | 46 / 15 |

From a cold store on a volume of 3,000 I/Os a second and 1 ms, one client got 2,100 to 2,600 calls of `balanceOf` a second, with `--memory 256MiB`. [The journal](small-calls.md#result) has the conditions.

## Under attack

What sixteen of fifty peers can do to a node without being caught lying. [The bound](../docs/design/bound.md) says why it is little.
**Only the first section is of the present code. The rest was last measured before 0.1.0.** [The journal](earlier-results.md#under-attack) has the older runs.

### A gang

These are the runs of `gang --scale 0.5` in [speed](#a-lone-join-against-010), which has their command, machine and wire ratios. Two of the three **miss** the aim of 0.94 for that ratio,
and **blocks reach honest nodes later than in 0.1.0**.

| | 0.1.0, one run | `9d9b6df1` |
|---|--:|--:|
| servers apply 99% of roots within, s | 1.6 | 3.6, 3.2, 3.2 |
| their greatest lag, in roots | 2 | 3, 4, 3 |
| the joiner's, once synced | 1 | 2, 3, 2 |

### Laggards, wasters and a siege

Real processes on a Xeon of 32 cores with cores to spare, at commit `5794042`. Every joiner was audited.

    larkspur-lab run testing/scenarios/laggard.toml

| | aim | runs |
|---|--:|--:|
| `laggard`: the greatest lag of the joiner once synced, and of the servers, in roots | 2 | 1, 1, 1 |
| `waster`: wire ratio | 1.2 | 1.02, 1.03, 1.01 |
| `siege`: wire ratio | 1.05 | 0.956, 0.963, 0.953 |
| [false diffs](#one-trick-at-a-time): seconds, where the controls took 12.5, 10.9 and 13.9 | 16.6, by the fastest control | 16.2, 15.4, 16.6 |
| claims of unknown validators: seconds | 101.9 | 83.3 |

### One trick at a time

These ran on 24 Xeon cores at a load of 40 to 200. The first run in each row is of commit `6540b5d` or a few later, and the others are of `376bb10`.
A temporary build of the lab switched off all but one of the `waster`'s tricks. The control is one run in which the same peers are honest, or for made-up records absent.
A join may take 1.25 times as long as its control, plus 3 s.

| the sixteen, in seconds | control | allowed | runs |
|---|--:|--:|--:|
| claim unknown validators, on 5 Mbit/s | 79.1 | 101.9 | 83.1, 82.6 |
| gossip, on 3 Mbit/s | 59.5 | 77.4 | 59.2, 58.1, 61.0 |
| send false diffs to a heal, on 3 Mbit/s | 11.4 | 17.2 | 14.4, 16.1, **17.6** |
| twelve sit on a heal's requests, and four make claims | 7.8 | 12.8 | 8.9, 9.3, 9.2 |
| make up discovery records | 23.9 | 32.9 | 24.5, 24.4, 24.7 |

**False diffs miss the aim by 0.4 s in one run.** That heal is only 3.6 MB, so the allowances of sixteen new peers are a large part of it.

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
