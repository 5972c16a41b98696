# Where a crowd's links were idle

**Status: stands, but [the rest by rate is now in the node](outliving-the-servers.md).**

**The problem.** With real processes `flash-crowd.toml` took 1.29 to 1.33 times its bound at the median, and 1.50 to 1.61 at the slowest.

Every request and reply was traced, in the lab and in the simulator. "1.05 / 1.22" is the median and the slowest over the bound. Each figure is one run. *Real* runs had five cores
of a machine whose load was 25 to 150. *Simulated* ones are at `--shrink 0.25`.

## The start

Sixteen real joiners got half of their rate for ten seconds, and then all of it. Only five ever answered meanwhile. The grid's root was header 0, which is never fresh, and a joiner offers nothing until a pivot has been.
The simulator runs for ten seconds before its clock starts, and so never showed it. Now a root of the grid must be fresh, or offered already. Failing that, all go to where the first began.

In the same build windows went by the best recent rate, pieces by the sum of the windows, and a step that can hand out nothing stopped searching. These were not measured apart.

| 16 real joiners | | replies for each joiner | its processor time |
|---|---|--:|--:|
| before | 1.10 / 1.16 | 2,100 | 5.6 s (one joiner) |
| after | 0.95 / 1.00 | 1,060 | 4.3 s (mean) |

A piece is passed on as it came. The servers' window is small, so their pieces were under one cell, and that made all trade small.

## Uplinks that said `Busy` while idle, and the last to start

| 40 simulated joiners | |
|---|---|
| 250 ms of pieces under way | 1.14 / 1.39 |
| 500 ms | 1.05 / 1.27 |
| and up to 16 fellows dialled, eight of them a second apart | 1.05 / 1.09 |

The slowest joiner had ten fellows, where the mean was twenty: it had started late, and nobody dialled it. Ten are now dialled at once, as before, and six later.

## Uneven uplinks

Thin joiners were last, since their own requests waited behind their answers.

| | 18 real | 40 simulated |
|---|---|---|
| no rest | 1.04 / 1.72 | 1.34 / 1.76 |
| smaller pieces from slow fellows, and longer turns | 1.08 / 1.91 | |
| **rest ten times the excess of a reply's time** (with 500 ms under way) | 1.10 / 1.44; 1.15 / 1.53 | 1.16 / 1.58 |
| thirty times | 1.10 / 1.47 | |
| and a window that grows with the time of replies (375 ms under way) | | 1.34 / 1.75 |
| and also rest 4 s at under 40% of the usual rate | 1.15 / 1.26; 1.18 / 1.42 | 1.12 / 1.66 |
| only that | 1.14 / 1.28 | 1.17 / 1.45 |

The last row is the best, and is **not in the node**. With its timing, two of the simulator's tests fail: in one no joiner finishes, and in `one_slow_server_cannot_keep_joiners…` the slowest takes 33 s where 32.5 are allowed.
The first looks like the deadlock after a server's death that another change of timing had just shown. It was not traced.

## On a quiet machine

32 cores, real processes at full size. **This build had the last row above**, and not the one that is in the node. The last three shared the machine with each other and with `thin-servers`.

| | | |
|---|---|---|
| `flash-crowd`, three runs | 1.04 / 1.25; 1.00 / 1.18; 1.01 / 1.18 | 5.6 to 6.2 s of processor time a joiner, for 6.8 before; servers one root behind |
| `crowds/uneven` | 1.08 / 1.32 | |
| `crowds/bad-joiners` | 1.05 / 1.14 | |
| `crowds/site-of-fifty` | 1.71 / 1.75 | 1.73 copies crossed the link |

`crowds/thin-servers` was stopped after 85 s, when a joiner had just finished in 78.5 s. Its bound is about 50.

Simulated, with the rest by time: `bad-joiners` 1.09 / 1.18, `mostly-code` 1.09 / 1.18, `one-tree` 1.10 / 1.33, `comings-and-goings` 1.04 / 1.32. With the rest by rate: `crashes` 1.05 / 1.14, `gang` 1.01 / 1.10.

## Thin servers

Twenty real joiners took 1.31 / 1.32, and the servers sent 1.28 copies. Servers that are the limit are now asked only for what is new. Twenty simulated joiners then took 1.25 / 1.27, and with smaller pieces
and no fixed part in the servers' window 1.20 / 1.22 and 1.1 copies. The test with a state of 1 MB still takes 3.4.

## Blocks at a site

Lots were not built: a synced node sees about six of fifty mates, so seven would not wait. Instead whoever had the last block first fetches the next.

| copies of each block, simulated | |
|---|--:|
| six members; near by the time of replies alone. No mate was ever asked, so none was measured | 6.00 |
| and by the handshake's time | 1.00 |
| thirty, whose leader is killed; leading whenever any near peer has left | 2.62 |
| leading when all that were ahead have left | at most 2 |

Six real joiners took in 1.07 copies of the state, with 40 s of following. Fifty do not all see each other's claims, which is the likely cause of their 1.73.

## Fellows that cost time

- Two lost passes ended trading for good, which a long download meets by chance. With blocks that now holds only at its end, and a finished pass clears the count. This was not run on a large state.
- Five joiners in a window of 1.6 s took 1.96, and one 1.16. They no longer trade there. Five at 1.2 s from their servers take 1.58, and one 1.42.
- One slow server kept the pivot in one seed of six (2.75). The first guess was that the quick ones had lost their vote by refusing; with that changed it was 2.42. Passes that were lost for fellows' sake also halved the quorum, and the first four no longer do.
  The seeds were not run again.

## A thousand joiners

They still do not run. At `--shrink 0.05`, `crowds/thousand.toml` had not reached 10 s after 290 s, on a busy machine, and 250 joiners at 0.1 had reached 20 s.
With 40, the engine takes 29% of the simulator's time, the store's jobs 25% and serving 20%. So running nodes in parallel could gain a factor of four at most.

The rest by rate is in the commit "Rest a fellow by its rate, and not by the time of its replies", and the next one takes it out. Two fault tests fail with it: a crowd whose server dies does not finish, and one slow server costs 33 s where 32.5 are allowed.
Without it, at `ac82a9cd`, the hundred joiners of `flash-crowd` had medians of 27.2, 27.3 and 33.3 s, and the slowest took 31.2, 28.8 and 36.9. The bound is 27.15. In the third run the host withheld cores.
