# A joiner's time, stage by stage

**Status: stands.** It goes on from [packing where it is verified](packing-where-it-is-verified.md).

**Problem.** With AVX2 a join took 0.82 to 0.95 of the processor time of `c6ddbc0f`, against an aim of 0.65. `eight-cores.toml` had a wire ratio of 1.36 at best, and `one-core.toml` of 1.26.
We meant to build one pass that decodes, hashes and packs. A profile of the whole process, with the kernel and by the half second, showed larger gaps.

## The profile

Nanoseconds a leaf by `perf`, in `eight-cores.toml` at half its size, on quiet virtual Zen 3s. Each column is one run, on a machine of its own. Both already have [Keccak in slices](keccak-in-slices.md).
Keccak's code is the same in both, so its row shows how much of each difference is the machine's: probably more of the first one's cores shared a core of the host.

| | limit | before | after |
|---|--:|--:|--:|
| Keccak | 92 | 183 | 146 |
| encoding nodes, and listing subtrees | | 56 | 51 |
| decoding and checking | | 25 | 25 |
| packing and checksums | 4 | 22 | 21 |
| the rest of verifying: copies, allocating, the kernel | | 41 | 25 |
| the writer, and its workers | 8 | 37, 6 | 24, 3 |
| receiving and decrypting | 12 | 31 | 22 |
| appending | 6 | 15 | 10 |
| the engine, and HTTP | | 11 | 9 |
| all | | 426 | 333 |
| join, s; the link needs 4.1 | | 6.56 | 4.76 |

Keccak's limit is 1.54 permutations of 24 rounds of 124 operations for four messages, at four a cycle, with absorbing. Receiving's is its copy and its cipher as measured. The others are calculated, and the writer's is an aim.

**The first seconds waited for the writer.** A download begins with every code missing, so nearly every contract is a debt and nearly every byte is code. In a run on the busy machine, the writer spent 20 of its 43 ns
before a quarter was verified. Above, the first three seconds used 5.0 of the eight cores. Now six or more verify from the second second on.

## What each change gave

The machine that we could use for single changes was busy: one program took 259 and 409 ns a leaf in two runs. So these are the samples of just the code that changed, in a join of 40 million leaves
with AVX-512, scaled so that Keccak takes 80. Each is one run.

| | what was sampled | before | after |
|---|---|--:|--:|
| Appends go from huge pages that outlast a file. | the kernel, in appending | 15.4 | 6.4 |
| The lookups of many codes overlap. | `Codes::find` | 3.0 | under 1.5 |
| The verifying job makes the records of code. Smaller writes join the queue of the large ones. A first download is compacted only when room is short. | the writer and its workers | 40.4 | 32.2 |
| On a busy core the network's threads wait for the time slice to end, until the node serves (`SCHED_BATCH`). One core, twelve peers of 100 Mbit/s. | interrupts of verifying; the network | 19.6; 65 | 3.7; 59 |
| A connection that has been busy for a second wakes its reader for 32 KiB (`SO_RCVLOWAT`). The same join. | the network | 59 | 41 |

The three changes of the third row were not timed apart. In the first quarter of a profile before them, copying took the writer 2.6 ns, cached writes 2.3, and compaction 2.4 with its workers.

With `SO_RCVLOWAT` alone those two figures were 10.1 and 51, so both stay. It [had slowed blocks](windows.md) when it applied from a connection's first byte. These are a block's median milliseconds
in `scripts/uplink` now, over the kernel's TCP, with all runs at once:

| | without | with |
|---|--:|--:|
| `--mbit 15 --joiners 1` | 678, 700, 721 | 702, 702, 741 |
| `--mbit 15` | 719, 811, 901 | 706, 719, 789 |
| `--mbit 100 --joiners 1` | 1,009, 1,053, 1,128 | 985, 992, 1,014 |

**A download is cached whole or not at all.** For each page that blocks read, one page had gone through the page cache. On a light chain that is a tenth of them, by calculation, and can save only a tenth of the reads.
In `one-core.toml` the kernel's copying cost the appending threads 19 ns a leaf. Now it is cached only while blocks read at least half as much as it writes. That change was not timed, on a light chain or a heavy one.

## At full size

`eight-cores.toml` at full size on a quiet virtual EPYC of 32 cores with AVX2 only. The joiner was `c6ddbc0f` and the new program by turns, and the servers were always the new one. Every join passed its audit.
In the third pair the machine waited 20 s a run for its host's processors. The first old run followed the state's generation, when [the disk may be slow](the-slow-end-of-a-fast-join.md).

| | `c6ddbc0f` | now | aim |
|---|--:|--:|--:|
| wire ratio | 2.07, 1.64, 1.90 | 1.23, 1.24, 1.43 | 1.0: **missed** |
| join, s | 16.8, 13.3, 15.5 | 10.0, 10.1, 11.6 | |
| a plain direct write of 11.1 GB after it, s | | 4.9, 4.9, 6.5 | |
| processor time, ns a leaf | 518, 476, 542 | 366, 368, 420 | 0.65 of the old: 0.71 to 0.77, **missed** |
| peak memory, MiB | 573, 562, 545 | 444, 455, 470 | |

So the processor is the limit: the join uses 7.3 of its eight cores. One run of `twenty-five-gig.toml` took 7.7 s, a wire ratio of 2.36, just after the plain write of 6.5 s.
`one-core.toml` was run only at half its size, once, and before the change to caching: 1.01, with 391 ns a leaf and 255 MiB.

With AVX-512, a join of 40 million leaves on three cores of a Zen 5 under a load of about 170 took 372, 357 and 300 ns a leaf, by turns with 429, 494 and 399. The aim of half is **missed**.

## What lost

| | gain | why not |
|---|---|---|
| Huge pages for the whole heap. | all: 332 to 331 | |
| mimalloc keeps free memory for a minute. | on the Zen 3, all: 356 to 367 | |

**The single pass was not built.** Decoding, checking and packing take 46 ns together, and one pass would still do their work. It would save their misses of the second cache. By the samples on
their loads those are about two fifths of checking and packing. So we estimate a gain of 15 to 25 ns, for a second verifier beside the one that snap/1 needs.

## Wrong guesses

- *That asking for huge pages gives them.* mimalloc forbids them to the whole process, and the first version changed nothing. The program now lifts that where the system gives them only on request.
- *That `SO_RCVLOWAT` still slowed blocks.* One run of each case was a fifth slower, and we took it out. Then runs without it differed as much.
- *That the writer's 24 ns were spread evenly.* Half of them came in the first seconds.
