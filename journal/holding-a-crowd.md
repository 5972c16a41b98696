# Behind a proxy, hold a crowd back and pace nobody else

**Status: stands,** but the capacity is now [probed](bugs/connections/throttle-outlasts-its-cause.md). [The rules](../docs/design/limits.md#the-uplink).

**Problem.** [The rate finder](sending-queue.md) made some things slower than c6ddbc0f. A join beside sixteen leeches took 27 s against 21, and the standard join 3.6% longer.
Behind the lab's relay it mostly found no rate when there were many connections: beside 30 downloads a block of 0.4 s took 12 s.

**Cause.** The relay acknowledges at once, hides about 100 kB of each connection, and gives each connection that has any bytes there an equal turn. The finder looked for that queue in the
receiver's window, which shrinks only when the buffer is nearly full. And such a queue delays no other connection, so among equals there was nothing to gain by pacing.

All figures are from three cores of a machine whose load average was between 50 and 160, with up to six cases at once. Each is one run, unless more are given.

## What was tried

In all of these the finder leaves out near connections, which behind the relay is all of them. Only those that are due less are ever paced.
Each cell is the percent of the link that was used, and a block's median milliseconds, in `scripts/uplink` with `--relay`. Only the first and last rows were committed.

| | 15 Mbit/s, 9 downloads | the same, 8 of them slow | 30 Mbit/s, 30 | 10 Mbit/s, 16 in one subnet and one more |
|---|--:|--:|--:|--:|
| the finder (892864a5) | 98; 641 | 80; 645 | 100; 12,012 | 100; 3,327 |
| a trial: hold while the window shows a queue, and ignore a claimant that does not fill the link | 98; 2,600 | 63; 601 | 78; 572 | 94; 1,190 |
| no windows: count the hidden bytes, and measure the capacity while nine sockets in ten are full | 90; 582 | 75; 691 | 94; 1,905 | 78; 886 |
| and time each connection from one step of its window to the next | 100; 4,154 | 99; 1,100 | 97; 940 | 100; 7,477 |
| **the capacity is the average of all, over at least 2 s** (b4c0db1c) | 98; 675 | 89; 798 | 87; 629 | 81; 589 |

**Wrong guesses.**

- *The window shows when a queue has gone.* It showed that 100 kB too early for each connection, and showed a queue for a second after a block had arrived. It is no longer read.
- *Full sockets give the rate at once.* Connections that start together stall together for over a second. One such moment gave 311 kB/s on a link of 1,200.
- *The capacity may grow ever faster while nothing shows it to be wrong.* A joiner's full socket does not show that. It reached 1,870 kB/s on a link of 1,250, and the joiner fell from 550 kB/s to 50.
- *Small blocks need a rule that keeps them from starting a hold.* They are gone before they count as short of their share.

**What it costs.** A hold begins by emptying the proxy, and may have measured too little. In the 18 s of these runs, with a block every 2 s, that left up to a fifth of a thin link unused.
The first block after a pause of 15 s still takes about 1.9 s. Thirty equal downloads with no blocks used 100% of 30 Mbit/s over their first 30 s.

## In the lab

| seconds for the join | c6ddbc0f | before (119fba26) | b4c0db1c |
|---|--:|--:|--:|
| `short/leeches` | 20.1, 21.4, 17.2 | 38.6, 34.8, 40.8 | 25.2, 21.8, 20.3 |
| 230 MB at 200 Mbit/s from sixteen honest servers | | 9.8, 9.9, 10.1 | 9.7, 9.7, 10.1 |

The standard join at 1 Gbit/s needs more cores than there were, and was not measured again. One joiner is no crowd, so its servers no longer pace it.

**A hold enforces the ranks, also where they are wrong.** Sixteen servers on 15 Mbit/s, eight leeches in subnets of their own, blocks of 12,000 changes, and one joiner:

| | wire ratio | 99% of roots applied in |
|---|--:|--:|
| before (119fba26) | 1.13 | 11.0 s |
| b4c0db1c | 1.68 | 9.1 s |
| no dialled rank for state, with chunks, which had come meanwhile | 1.13, 1.23 | 4.7 s, 5.3 s |

Servers dial some of the leeches, and those had three eighths against the joiner's part of one. That probably also explains the finder's ratio of 1.3. The rank had been kept because a
crowd with equal shares finished together, and nobody served early. Joiners now trade pieces, so it is gone.

## Over the kernel's TCP

A modem's queue delays everyone, so there the finder stays. About 10% of 100 Mbit/s was unused because state leaves a block's turns free during its slow start. Leaving fewer was tried.
Each cell is as above, with a block of 0.4 s every 2 s or so.

| bytes left free for each byte of state | 15 Mbit/s, 9 downloads | 30, 30 | 100, 1 | 100, 50 |
|---|--:|--:|--:|--:|
| 0 | 98; 989 | 98; 1,874 | 100; 3,064 | 98; 2,784 |
| 0.5 | 96; 735 | 91; 1,210 | 96; 2,678 | 92; 2,410 |
| **3** | 95; 746 | 92; 817 | 88; 783 | 91; 749 |

A tenth of the link for blocks that are three times as quick is the better trade, and the loss is at most the blocks' own size. So it stays. 1 Gbit/s was not measured again.

With no blocks, 30 downloads at 30 Mbit/s and 50 at 100 each used 99% of their first 30 s. When two labs and a third case shared those cores, they used 94% and 82%.

**A full downlink** delays acknowledgements, which looks like a queue. In virtual time, with 70 ms of that, the finder lowered its rate for 4 s before it gave up, and 92% of the first 30 s were used.
It now gives up once deliveries have fallen by a fifth and the delay has not, and over 95% are. Comparing single rounds failed: they vary by a third.

## A capacity that grows faster

To use the last fifth, the capacity was let grow by 3% a second, and not 0.5%, while no claimant's socket was full. Blocks lost far more than the link gained, so it stays. It is one constant, and was not committed. Two runs each, with `--relay`:

| | 15 Mbit/s, 8 of 9 slow | 30 Mbit/s, 30 | 10 Mbit/s, 16 in one subnet and one more |
|---|--:|--:|--:|
| **0.5%** | 88, 89; 715, 867 | 94, 91; 651, 640 | 89, 79; 635, 569 |
| 3% | 95, 97; 968, 1,015 | 98, 98; 1,611, 1,509 | 92, 95; 661, 772 |
