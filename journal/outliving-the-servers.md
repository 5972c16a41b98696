# A crowd outlives its servers

**The problem.** A crowd that had every piece could stay at 98% for good, if its last server died while the pivot moved. The one test killed the server after 2.5 copies, in four seeds, and passed by luck.

**How we looked.** The simulator now reads the joiners' stores, and kills the server in the tenth of a second in which the last leaf reaches any of them (`many/tests/dead_server.rs`).
Eight joiners, with a pivot every 4 or 8 s, stuck in 6 of 48 seeds. Each joiner's pivots, debts and requests were then traced.

| what was seen | cause | fix |
|---|---|---|
| One joiner offers cells, and refuses them. | They came from the server after it had left their pivot. Blocks changed them at once, and it had no nodes to prove them at the new one. | The store keeps another view of the old pivot after such a range, up to six. |
| Some are synced, and the rest do not follow them. | Fellows had no vote. Or one had lost it, by refusing a pivot that had expired. | They vote once no state has come for four roots and a second. Their hints expire with the pivot. |
| A late range never gets its blocks. | A second move forgot the blocks of the first. | Two earlier pivots are kept, with their blocks and storage roots. |
| A joiner stops trading. | A peer that had sent only blocks counted as a server. | A server must offer roots. |
| Each has a part of a tree, at a root that the others never had. | A joiner whose pivot was dropped went to the newest of the grid, past the one between. | It goes to the next that a fellow offers. |
| A whole tree has the wrong root. | The roll skipped its last block, since too few peers offered it yet. | One server's offer is enough. |

The fixes were measured in groups.

| stuck seeds | eight joiners | four, 300 ms apart, with seven large trees and a window of 12 s |
|---|--:|--:|
| before | 6 of 48 | |
| the views, the vote and the blocks | 6 of 192 | |
| and trading at two earlier pivots | 3 of 492 | |
| the first four rows | | 10 of 160 |
| and no pivot is passed over | | 6 of 160 |
| and no block | | 1 of 160 |

One seed of the 10 and of the 6 was only slow: it finished 52 s after the death, and those runs allowed 50.

**One more, from real processes.** The outside check's `orphans` then stuck once in four runs on starved cores. Joiners that had lost passes went on alone with the server as soon as all ranges were asked for,
and kept no blocks meanwhile. Now they wait until the ranges are in, keep the blocks, and can end a wide pass that nobody serves. With the four joiners 700 ms apart, 16 of 39 seeds had stuck, and now none of 15.
Both sweeps ended early, at their fifth seed in which the crowd did not have every leaf after 120 s. With 300 s allowed, none of 60 seeds stuck at 700 ms, and one of 60 at 400 ms.

**What was left** has [been traced and fixed since](bugs/sync/crowd-is-stranded.md).

**Wrong guesses.** A tenth of the harder seeds seemed to stick for another reason. There the chain had wiped a tree after the pivot, and the test took its leaves for unneeded.
And the old test failed again with resting by rate, which had been put down to the deadlock. This time it was not: after 2.5 copies, 500 slots had reached nobody. It now waits for them.

## Uneven uplinks, slow servers and sites

These are 24 simulated joiners and four servers, at a quarter of the rates of `scenarios/crowds`. Each pair is the median and the slowest over the bound, for one seed.

| | half have a tenth of the uplink | slow servers | one site, and the copies sent to it |
|---|---|---|---|
| before | 1.18 / 1.51; 1.17 / 1.46; 1.17 / 1.52 | 1.43 / 1.55; 1.28 / 1.38 | 1.50; 1.45 |
| rest by rate, for 4 s | 1.16 / 1.39; 1.13 / 1.44; 1.18 / 1.36 | | |
| for 8 s (not kept) | 1.11 / 1.40; 1.14 / 1.41; 1.14 / 1.35 | | |
| an account counts as brought only if it came | | 1.37 / 1.47; 1.29 / 1.41 | 1.37; 1.38 |
| and accounts weigh three times their bytes | 1.21 / 1.42; 1.19 / 1.40; 1.15 / 1.33, with the rest of 4 s | 1.27 / 1.38; 1.27 / 1.37 | 1.33; 1.44 |

Three in four requests to a slow server are answered `Busy`, so several joiners took each account for theirs, and all asked for its trees. The gain of the last row alone is within the spread.

## Many heals at once

Six of 18 nodes heal, and all share a processor that is 60% busy before that. In a trace, one request went to twelve peers. These are the seconds until all are back, in five seeds.

| | |
|---|---|
| before | 53 to 62 |
| **a hurried heal is not cut small for a peer whose replies queue** | 49 to 53 |
| a heal is not late before twice the recent time of replies | 50 to 54 |
| the first, and four times that time, up to 4 s, for two rounds | 38 to 43 |
| the first, and three times the quickest peer's time | 49 to 53 |
| the first, three times, and no small request to a busy peer | 40 to 43 |
| the first, and next to no second request ever, which is not safe | 37 to 38 |

So the aim of 30 s cannot be had by asking less twice. It needs a cheaper heal.

**The fourth row was kept at first, and that was wrong.** We took it that a slow majority could cost a heal only 8 s. But it costs that at each level of the tree, and the pivot is gone before the pass ends.
In seed 1002703 thirteen of 14 peers answer after 6.5 s, and neither node was synced after ten minutes. That network stuck in 3 of 24 draws with the longer deadline, and in none without.
The code is in the commit "Give a returning node's heal as long as replies are taking".
