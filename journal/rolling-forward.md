# Rolling forward is the default, and the pivot keeps up with the head

**Status: stands.** Its claim that no block waits was not quite true: one can overtake another, and [is now saved](waiting-blocks.md).

A download that has outgrown the page cache [fetches and reads its blocks earlier](a-join-on-cloud-volumes.md).

**Why it is the default.** [At first](healing-against-blocks.md) it was not, so that healing would stay the well-trodden path. But it
was as fast or faster wherever it was measured, on ideal links and [on many machines](../docs/results/scale.md). Healing is kept
in use another way: benchmarks and fault tests also run with `--roll-forward never`, and so does a share of the simulator's seeds.

**The problem.** The pivot moved only when peers dropped it. Its blocks were fetched as they were made, and waited in memory for up
to a window. A kill lost them all, against the third promise, and the node healed what they would have changed. The lab counted
nothing as refetched, since nothing was sent twice *in the same form*. It now also counts a healed node whose every change was
in a block that had arrived before the fault.

**Options.** Only the last was built.

- *Write waiting blocks to a file.* A second log, outside the store's commits. The joiner's memory for merging 128 blocks stays, and so does the servers' work of undoing 128 roots.
- *Apply each block as it arrives, and patch each range that comes from an older pivot.* Every range then needs the blocks decoded, and a second write.
- *Move the pivot first, and fetch afterwards.* The pivot advances by four roots. The old ranges come in. Only then are the four blocks
  asked for, and each is applied durably as it arrives, together with the number of the next. Nothing waits, so nothing needs saving.

**Measured** with two joiners at 20 Mbit/s, 2 million leaves, 4,000 changes a second and `--checkpoint-bytes 2MiB`. One is killed after 38 s of 44.

| | before | after |
|---|--:|--:|
| the killed joiner received, over its twin | 1.14 | 1.01 |
| of which the lab counts as refetched | 10.0 MB | 34 bytes |
| its time | 50.8 s | 44.4 s |
| the twin's peak memory | 308 MB | 97 MB |
| the twin's CPU | 6.3 s | 6.2 s |

**The end of a join.** No block is fetched ahead of the pivot any more, so a joiner said `synced` as many as five roots behind the head:
fresh, but a poor start for its clients. Now the pivot moves with every root during the last four, and a join that is still two behind
fetches those blocks first, for a second at most.

**A node that returns** heals for ten seconds at one pivot, and so ended ten blocks behind. Fetching those only then took 0.4 s, and made
`returning.toml` 3% slower than at `1eaf856`. So the blocks after the pivot are fetched during the last heal pass, and
a checkpoint saves them like any other block that waits. On four shared cores:

| the blocks after the pivot are fetched | the join | from the end of the heal until synced |
|---|--:|--:|
| at `1eaf856` | 11.0 s | |
| after the heal | 11.3, 11.6 and 11.9 s | 0.47 s |
| once the pass has only storage left: the blocks then delay its last round trips | 11.3 s | 0.15 s |
| throughout the pass: **chosen** | 11.0 s; 10.9 and 10.7 s at commit `209071c` | 0.10 s |

The price is that the file of waiting blocks is written again for each new one, up to 8 MiB.

**What went wrong.** The first version gave each of the two waits a quarter of the window, whatever else was going on. On `home.toml`,
where a request takes a quarter of the window, it gave up on blocks that were on their way, and healed 1.5 MB. A wait costs nothing while
the download runs. So time now counts only once a heal is waiting, and the same join heals 0.2 MB.

**Blocks that expired unfetched.** `make outside` crashes a joiner that is capped at 250 kB/s, under a window of twelve roots, and sometimes saw it skip
blocks. Healing made up for them, so only time was lost. We ran that part with ten joiners at once, and first blamed the wrong cause alone.

| | joiners that skipped a block |
|---|--:|
| as it was | 3 of 20 |
| a pass that confirms debts gives way, once, when half of the pivot's life is over | 17 of 100 |
| in place of that, a roll waits for old ranges for half of the window, not three quarters | 3 of 50 |
| both | 1 of 50 |
| both, and a block that nobody offers yet is waited for for 3 s while the download runs | 0 of 80 |

A large tree counts as old ranges until all of it is in, so rolls began with three roots to spare, behind two requests of 2 s each. The last case came
with [offering blocks in turn](offering-blocks-in-turn.md): a root can be on offer before its block is. The shorter wait may cost a thin link a little:
`home.toml` took 0.997 times a plain copy, against 0.988 (one run each).

A later review found each of the three sound, and gave the first two a test (`traps/pivots.rs`) and one rule: a root is *old* after half of the window. The roll had
made an exception of a chain's first window, which only test networks ever saw. A pass gives way only until any pass has been cut short, so once in a
join. Giving way every time could keep a pass that needs more than half of the window from ever ending.
