# The lab runs 300 nodes: relay processes on shared timetables, and no fork

**Status: stands.** All figures are from a 32-core machine that other work kept overloaded, one run each unless stated.

**Problem.** With 200 joiners the lab ran out of the 20,000 descriptors that a process may have, and
ended, since its relay and its own files drew on the same stock.

**Chosen.** The doors are dealt to relay processes. A link's timetable is one number, so it became an
atomic word in shared memory, and rates hold across processes with no messages between them. Splitting a
link's rate among the relays was not built: it wastes the link whenever its connections fall unevenly.

298 joiners and two servers got eight relays. Together they had 52,677 descriptors at one sample, and
none was seen with more than 8,161. The lab itself had about 1,000. The relays took 67 s of processor time in 93 s.

**What that run showed next.** Joiners that should have started within 5 s took about 30, because the lab
forked itself, with its hundreds of threads, to set each child's death signal. A child now starts without
a fork as `larkspur-lab child`, which does that and then becomes the node. The last start moved to 7.7 s.
In the same step nodes of a large run got a lower priority than the relays and the chain, so the two
gains are not known apart.

**A wrong guess: the relay would get cheaper.** It saves a read for each small message, and a relay
with one thread has nobody to wake. Neither shows:

| | one process | relays |
|---|--:|--:|
| 108 nodes following, processor seconds in 20 s | 3.89 | 3.91 |
| `links`, 4,500 connections, Mbit/s for each core | 525 | 500 |
| `links`, 8 connections at 10 Gbit/s, Mbit/s for each core | 4,170 | 4,160 |

Both `links` ran at once on five cores. Every case up to 1 Gbit/s was within 0.1% of its rate. The faster
ones were short of processor time in both, so nothing is known of the accuracy at 25 Gbit/s.

**Another: one thread for 2.5 Gbit/s.** The table shows that the cost goes by turns, which are 8 KiB on slow
links and 64 KiB on fast ones. A hundred saturated home uplinks would have had two threads for three
cores' work. Threads now go by turns.

## The chain's load

`peak-chain.toml` needs a block of 20,000 changes every 400 ms. Alone on five cores, over 70 million
leaves, the chain kept that pace, and made 46 blocks in 12 s when it was given no pause. With the
scenario's seven nodes on the same five cores it made 16 of 26, and the run failed for it, as it should.

It now draws the next block on a second thread. Blocks in 6 s over 20 million leaves, run alternately:
25, 25 and 23 before, and 34, 30 and 34 after. The full 200 million leaves were not measured.

A chain that was half an interval late used to take that for a pause, and dropped the root. It now knows
a pause by SIGCONT, and otherwise catches up, at twice its rate at most.
