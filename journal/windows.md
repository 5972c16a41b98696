# A peer's window goes by its rate and round trip, and the backlog stays as it is

**Status: stands.**

**Problem.** One peer at 100 ms gave 0.85 Gbit/s, since it was asked for at most twelve replies of 1.3 MB. And `eight-cores` took twice as long as its link, which we put down to the 128 MiB
that cover all data from a request to its checkpoint.

## One far peer

A peer may now have twelve requests open besides the largest ones that fill two round trips, and 96 in all. A plain limit of 64 was not built: a near peer that then went silent could hold most of the backlog.

| one peer at 100 ms | before | now |
|---|--:|--:|
| 20 million leaves through the lab's relay, all on four busy cores, with one round trip and not two | 10.1 s | 6.1 s |
| 100 million, about 4.5 GB, on a quiet machine with eight cores for the joiner | not run | 13.0 s |

The relay has no TCP window. `scripts/uplink` has, and its example can run real nodes behind its modem. These are the best seconds of a join of 20 million leaves, with packets of 60 kB, on four cores that were then full:

| Gbit/s | CUBIC | BBR |
|---|--:|--:|
| Linux's default `tcp_wmem`, 4 MiB | 0.32 | not run |
| `tcp_wmem` and `tcp_rmem` of 128 MiB | 2.48 | 2.50 |

A node leaves that setting to its operator. `SO_SNDBUF` is capped by another, and switches the kernel's own sizing off. Several connections to one peer were not tried.

## The backlog

`eight-cores.toml` at half its size, one run each on a quiet machine, before pages were packed by the verifying job. The link needs 4.1 s. Megabytes are averages over one second in the middle.

| joiner | join, s | asked for | being verified | being written | awaiting a checkpoint, and in one |
|---|--:|--:|--:|--:|--:|
| 8 cores | 8.3 | 21 | 28 | 46 | 13, 5 |
| 18 cores | 5.3 | 31 | 26 | 40 | 13, 7 |
| and a checkpoint after 8 MiB, not 32 | 5.3 | 32 | 43 | 30 | 2, 6 |
| 18 cores, `--checkpoint-bytes 1GiB` | 4.9 | 61 | 14 | 62 | 79, 12 |

So the guess was wrong: the bytes waited for the processor, and eight times the room gained 8%. Requests still count against the limit. Otherwise a crash could cost more than 128 MiB of what had arrived.

The relay carries 25.0 Gbit/s on 8.8 cores. A node has a network thread for each four cores, and at most four.

## Fewer wake-ups

A socket now holds 10 ms of unsent bytes, from 32 KiB to 1 MiB. What that gains by itself was not measured.

`SO_RCVLOWAT` was to spare a reader the wake-up for each packet of a large frame ("Wake a socket's reader and writer for more bytes at a time"). It slowed blocks, probably because the receiver's window then grows later,
and was removed. It is [back for busy connections](a-joiner-stage-by-stage.md). These are a block's median milliseconds in `scripts/uplink`, one run each.

| the reader waits for | `--mbit 15` | and `--slow 8` | and `--loss-percent 1` |
|---|--:|--:|--:|
| **any byte** | 712, 723 | 697, 699 | 2,087 |
| 16 KiB | 829 | 720 | 3,049 |
| 64 KiB | 1,326, 1,329, 1,334 | 736, 925 | 2,827 |
