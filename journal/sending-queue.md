# One queue for all that a node sends, at a rate that it finds

**Status: overturned for proxies**, such as the lab's relay, by [holding a crowd](holding-a-crowd.md). It stands for modems. [The rules](../docs/design/limits.md#the-uplink).

**Problem.** Among 108 nodes on uplinks of 15 Mbit/s, a block of 800 kB reached 99% of them in 6.9 s, and beside nine leeches in 37.5 s. TCP shares a link by connection,
and the bytes wait in sockets and in the modem, where nothing can overtake them. An order is of use only if the node sends no faster than the link carries, and nobody tells it that rate.

All figures are from four cores of a 32-core machine whose load average was between 25 and 250. Each is one run, unless more are given.

## Finding the rate

`scripts/uplink` puts real connections behind a first-in, first-out modem, with the kernel's TCP. Its `--relay` uses the lab's relay instead, which acknowledges
bytes at once and hides about 100 kB of each connection. Here nine peers download at 15 Mbit/s, and a tenth fetches a block that needs 533 ms at its share. Median times:

| finder | modem | relay |
|---|--:|--:|
| no queue | 11,233 ms | 4,184 ms |
| cut by 15% when TCP's smoothed round trip has risen on two thirds of the connections (1e755a99; not tuned) | 3,634 | 4,160 |
| time our own bytes until they are acknowledged and read; the rate is about that of the last round (ba4532c6) | 775 | 4,206 |
| and average the rounds that had a queue | 966 | 4,212 |
| and keep a block's turns for it while its socket is full | 670 | 2,215 |
| and average all rounds, for a second | 661 | 765 |
| **as it stands**, with the guards against slow peers and crowds | 757 | 1,377 |

The relay's figure varies much: near versions of the last gave from 743 to 2,540. With 14 downloads it was mostly over 2,000, and with five 685 to 1,120.

**Wrong guesses.**

- *A round's acknowledgements give the rate.* Behind the relay, rounds on a link of 1.8 MB/s gave from 0.1 to 8.5 MB/s, since a receiver's window opens in steps. Averaging only some of them is biased.
- *Weights are enough.* If the rate is a little too high, the block's socket fills, its turns go to state, and it is left with one connection's share. So its turns stay unused.
  That is the one exception to work conservation, and it wastes the link during the block's slow start.
- *Short answers are free.* Capped at half a second of the asker's share, they made the serving threads of 36 nodes use 5.5 times the processor time under leeches,
  probably because more of their costly requests got a turn. The cap is now a second of the whole link.
- *Slices of 4 ms are cheap.* In the same run the network threads took 3.3 times as much. They are 10 ms.
- *A full link has a delay.* At 400 Mbit/s eight connections of one subnet left a joiner 12%, and nothing queued for long. A crowd now leaves 15% of the link free for a while, and the joiner gets 29%.

A block to a peer that is slow must not lower the rate. So the rate falls only when everyone's bytes queue, and a queue that only the busiest meet costs about a tenth.

## With and without it

Nine downloads with round trips of 20 to 150 ms, CUBIC, and a buffer of 500 ms, unless the case says otherwise. A block has what the link carries in 0.4 s, at most 4 MB, and the next follows after 1.3 s.
Times are medians beyond the round trip, in milliseconds. Each pair is without the queue, then with it.

| case | link used in the first 6 s, % | after that | gossip | block |
|---|--:|--:|--:|--:|
| `--mbit 1 --joiners 1` | 99; 98 | 100; 98 | 376; 40 | 1,907; 581 |
| `--mbit 1 --joiners 9` | 95; 100 | 99; 97 | 473; 49 | 6,319; 636 |
| `--mbit 15 --buffer-ms 10` | 96; 89 | 98; 81 | 6; 4 | 3,583; 2,417 |
| `--mbit 15 --cross` | 89; 72 | 91; 90 | 446; 431 | 9,213; 8,755 |
| `--mbit 15 --halve` | 99; 99 | 99; 90 | 415; 11 | 15,385; 855 |
| `--mbit 15 --joiners 0` | 0; 0 | 23; 22 | 1; 1 | 516; 572 |
| `--mbit 15 --joiners 1` | 97; 97 | 100; 95 | 415; 13 | 6,560; 705 |
| `--mbit 15 --joiners 50` | 98; 99 | 100; 96 | 485; 18 | 22,061; 680 |
| `--mbit 15 --joiners 9` | 99; 99 | 99; 96 | 447; 13 | 11,233; 757 |
| `--mbit 15 --loss-percent 1 --tcp bbr` | 96; 99 | 99; 95 | 203; 13 | 2,383; 681 |
| `--mbit 15 --loss-percent 1` | 99; 97 | 100; 94 | 31; 14 | 2,951; 1,952 |
| `--mbit 15 --relay --joiners 1` | 99; 99 | 100; 100 | 25; 25 | 849; 658 |
| `--mbit 15 --relay --joiners 9` | 99; 89 | 100; 97 | 63; 42 | 4,184; 1,377 |
| `--mbit 15 --relay --slow 8` | 74; 56 | 100; 87 | 28; 23 | 1,028; 694 |
| `--mbit 15 --slow 3` | 98; 95 | 100; 96 | 431; 16 | 11,776; 728 |
| `--mbit 15 --slow 8` | 93; 70 | 100; 94 | 404; 19 | 6,513; 677 |
| `--mbit 15 --slow 9` | 26; 22 | 48; 45 | 1; 1 | 595; 623 |
| `--mbit 15 --tcp bbr` | 99; 99 | 98; 98 | 198; 19 | 9,961; 586 |
| `--mbit 100 --buffer-ms 10` | 84; 76 | 90; 85 | 4; 5 | 2,089; 1,694 |
| `--mbit 100 --joiners 1` | 95; 94 | 100; 90 | 187; 16 | 9,235; 926 |
| `--mbit 100 --joiners 50` | 99; 97 | 100; 89 | 473; 15 | 24,896; 922 |
| `--mbit 100 --relay` | 99; 99 | 100; 100 | 30; 30 | 3,345; 957 |
| `--mbit 100 --tcp bbr` | 98; 95 | 98; 93 | 136; 18 | 14,827; 588 |
| 1000 Mbit/s, 100 ms, one download | 40; 39 | 48; 45 | 5; 10 | 598; 1,073 |
| the same again | 42; 41 | 46; 47 | 4; 4 | 884; 1,017 |
| 1000 Mbit/s, 100 ms, nine | 75; 55 | 77; 71 | 159; 21 | 8,210; 1,493 |
| the same again | 56; 60 | 88; 57 | 147; 19 | 7,332; 1,900 |

**What it costs.** With so many blocks, 2 to 5% of a thin link, about 10% at 100 Mbit/s, and up to 17% behind a shallow buffer, where it gains little. At 1000 Mbit/s with nine
downloads it lost 8% and 35%. The cores could not carry that rate, so the link itself was erratic; that needs measuring on a quiet machine. Beside another program's upload it gains nothing.

**Joins from one server** through the lab, of 330 MB: three runs each, taken in turn. At 10 Gbit/s and on loopback the four cores were the limit.

| link | seconds, c6ddbc0f | now | the server's processor seconds, c6ddbc0f | now |
|---|--:|--:|--:|--:|
| 1 Gbit/s | 3.0, 3.0, 3.3 | 3.3, 3.0, 3.0 | 1.1, 1.3, 1.2 | 1.3, 1.3, 1.2 |
| 10 Gbit/s | 2.0, 1.8, 2.8 | 1.8, 2.0, 3.3 | 1.1, 1.2, 1.0 | 1.0, 1.3, 1.3 |
| loopback | 1.8, 1.8, 2.0 | 1.5, 1.8, 3.0 | 1.1, 1.1, 1.1 | 1.0, 1.0, 1.2 |

**Networks** on uplinks of 15 Mbit/s, with blocks of 800 kB:

| | c6ddbc0f | now |
|---|--:|--:|
| 36 nodes and six leeches: a root reaches 99%, median (worst) | 16.2 s (16.8) | 7.7 s (9.4) |
| 24 nodes, 12 hostile peers and three joiners, in the lab of c6ddbc0f: 99% of roots; wire ratio | 16.0 s; 1.01 | 11.2 s; 1.00 |

**Not explained.** In the first lab whose relay has processes of its own, that last network gave 18.2 and 20.2 s, and wire ratios of 1.33 and 1.28. A later build of
both programs that never sets a limit gave 19.6 s and 1.00. The cores were full in all three, and whether the queue slowed those joins is not known.

## A crowded subnet gains no rank by being dialled

The lab's test of sixteen leeches on one address failed: the join took 63.5 s, and the servers sent 8.2 copies against a limit of 7. A trace of each round showed that the servers had dialled
over half of the leeches. That one address so had the dialled rank's three shares and half of the rest's one, and the joiner an eighth.

The first fix (`3dc6c749`) took that rank away for all state, since joiners dial us. That was a wrong guess: with equal shares a simulated crowd of 24 finishes together, nobody serves early,
and it took 27.4 times its bound where its test allows 18. Now only a subnet with several connections loses the rank. Dialled leeches in subnets of their own still came before a joiner, [until joiners traded pieces](holding-a-crowd.md#in-the-lab).

| | the join, s |
|---|---|
| c6ddbc0f, in its own lab | 19.6, 20.7, 22.5, 25.5 |
| dialled peers ranked for state | 28.1; three runs unfinished at 33; 63.5 |
| only for blocks | 23.8 to 37.9 in twelve runs, median 27.2; 27.9 to 37.3 in four with the trace on |
| **only if alone in their subnet** | 17.2 to 33.7 in twelve runs, median 27.2 |

That is still slower than c6ddbc0f. In the trace, the leeches keep half a second of bytes in the relay, which shares by connection, and the joiner's socket is often full.
The finder often sees no queue meanwhile, because one busy connection with a short delay is enough to refute it. That is the next thing to mend.

## On a quiet machine

c6ddbc0f against `ee921268`, each in its own lab, three runs in turn on 32 cores. The later one also has the block log and the new `apply`, so this is not the queue's cost by itself.

| scenario, scale | slowest join, s: before | after | servers' processor seconds: before | after |
|---|---|---|---|---|
| `standard`, 0.15 (a plain copy: 12.2 s) | 11.67, 11.80, 11.81 | 11.96, 12.22, 12.24 | 21.5, 19.5, 21.9 | 21.7, 24.7, 22.9 |
| `ten-gig`, 0.2 | 2.40, 3.17, 2.49 | 2.36, 2.85, 2.62 | 5.0, 6.2, 5.6 | 5.5, 5.8, 5.3 |
| `unlimited` | 2.53, 2.94, 2.49 | 2.61, 3.03, 2.96 | 4.3, 4.9, 4.6 | 4.6, 5.0, 4.8 |
| `crowd`, 0.1 | 5.93, cut off, 7.78 | 1.65, 2.55, 2.18 | 57, none, 60 | 82, 80, 78 |

So the standard join takes 3.6% longer at that size. At scale 0.3, `ad205d82` took 22.86, 23.02 and 23.20 s, against 24.4 for a plain copy. Running c6ddbc0f's node in that lab by `--larkspur` failed,
since the lab makes its first state in format 11. So lab and node are not told apart, and the crowd's gain may be the lab's.
