# The fault scenarios, on seeds chosen beforehand

**Status: stands.** It is a record of runs, oldest first. The first two sections are of the first store, on RocksDB; a damaged file
[no longer costs the whole store](damage-costs-a-page.md).

`scripts/faults OUT_DIR` runs four scenarios on seeds 101 to 105, each with the usual checkpoint limit of
128 MiB and with 4 MiB. The machine was a shared 32-core Xeon, so the times are only a rough guide.

**The first round failed.** 39 of 40 runs passed. In `gauntlet.toml`, seed 104, 4 MiB, a joiner fetched 4,408,671
bytes again after a full disk: 5% over the limit, and three other runs came within 7% of it. The verified data that
was not durable never passed the limit. But requests filled all the room that was left by their *expected* size, so
replies that came late or large had none, and a reopened store lost those too. Requests now leave a third of the
limit free, up to 12 MiB. With a 4 MiB limit that costs speed: `needle.toml` went from about 32 s to 38 s. With the
usual limit it takes a tenth of the room.

**The second round**, at commit `84795e66`, passed all 40 runs with no violation.

| | limit | slowest joiner, over five seeds | reads checked | most fetched again after one fault |
|---|---|---|---|---|
| `gauntlet.toml` | 128 MiB | 156 to 187 s | 59,018 | 37.7 MB |
| | 4 MiB | 152 to 180 s | 59,639 | 2.8 MB |
| `one-honest.toml` | 128 MiB | 24 to 28 s | 4,176 | no fault on the joiner |
| | 4 MiB | 36 to 41 s | 5,337 | |
| `needle.toml` | 128 MiB | 22 to 25 s | 8,230 | |
| | 4 MiB | 37 to 38 s | 9,959 | |
| `no-fresh-root.toml` | both | never synced, and always said why | | |

One figure is left out of the last column, since the bound does not apply to bit-rot: on seed 102 a flipped byte kept
RocksDB from opening a table, the store was set aside, and that joiner fetched 149 MB again. Opening a damaged store
without checking its tables first might save such a store. It has not been tried.

At the same commit the simulator passed seeds 0 to 99,999 (508 s on 12 cores), and `make test` passed ten times out
of ten, each run confined to two cores of its own, side by side, in under six minutes.

## After the store and the scheduler were replaced

**Four of the five runs of `gauntlet.toml` at 4 MiB failed**, with up to 26 MB fetched again after a full disk. The node waited
for free space as the file system reports it, and the lab's disk, like one under a quota, reports free space and refuses writes.
RocksDB had hidden this: it writes when it opens, so it stayed closed. The new store opens without a write, so every 1.3 s the
node opened it, downloaded until the first write failed, and lost that. The short gauntlet's outage of 3 s had too few rounds to
pass the limit.

The node now finds out whether there is room by taking it. Making the store write at every opening would have done too, but a
full store must open in order to be cleaned. `short/full-disk.toml` holds the disk full for 15 s: 35.3 MB were fetched again before,
and 1.3 MB after.

With that and [the last fixes to the engine](bounded-harm.md), at commit `8cde01a`, all 40 runs passed with no violation, while the
tests ran on the same machine. At 4 MiB the most fetched again after one fault was 2.8 MB.

## After the pivot, the peer manager and the writer were changed

Someone who had not written them ran half of the runs of `scripts/faults` at `545a406`: odd seeds with 4 MiB, and even seeds with
128 MiB. Each ran both by default and with `LARKSPUR_ROLL_FORWARD=never`, four at a time on eight cores. **All 40 passed**, as did eight more
of `gauntlet.toml` at `eaffcb3`. The most fetched again after one fault was 2.4 MB under 4 MiB, and 37.1 MB under 128 MiB.

## A run needs more than one core

`gauntlet.toml`, seed 103, 4 MiB, without rolling forward, once ended with eight nodes still healing. No promise was broken: the most fetched again was 2.6 MB. It had shared its cores with another run.
Two runs at once on two cores showed the same at `f90de9f`, in seeds 101 and 103.

The cause is the machine. Neither core was ever idle, and the profile was flat: no function had over 2.1%. A serving thread ran for 1.3 s and waited for a core for 302 s.
Eight nodes then heal more slowly than the chain changes, and each pass has more to do than the last. It is not that serving and verifying yield to following. With all threads at one
priority, no node finished in 70 s, and the chain itself fell to 25 blocks of 35.

So `scripts/faults` now makes two runs at once only where it has four cores. The scenarios are as they were.
