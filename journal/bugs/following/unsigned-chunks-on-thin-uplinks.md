# Where chunks are not signed, a gang that fetches every block kept followers on thin uplinks behind

Fixed, at [the second attempt](#the-second-attempt). The sections before that tell of the first.

## How it showed

In `thin_uplinks.rs`, blocks need a third of every uplink. With a validator that does not sign [the lists of chunks](../../blocks-in-chunks.md), four of its tests missed their limits. Two still did after the first attempt.

| worst lag | at first | then | limit | c6ddbc0f |
|---|--:|--:|--:|---|
| ten peers fetch every block from every follower | 14 | **13** | 7 | kept it |
| no attacker, after twelve roots | 4 | 3 | 3 | kept it |
| three fetch without pause | 8 | 6 | 7 | missed it |
| ten keep fetching old blocks | 12 | **9** | 7 | not run |

## Cause

A block is then passed on only whole, so its first holders should serve one asker at a time. The sending queue shared equally within a rank. That explains the lag without attackers.

That it also explains the gang's was a wrong guess. With the queue capped at 100 kB/s, just under the link's rate, the gang causes a lag of 4 and not 11. So what remains seems to lie in how the rate is found and kept.
Without a cap the gang was granted 92 MB of 140, and 19 MB of that while no rate was known. Which part of the finder is at fault was not traced.

## What was tried

One run each. The last column has the lags after twelve roots, and after making up for ten blocks at once.

| who goes first within a rank | the gang | no attacker |
|---|--:|--:|
| nobody | 14 | 4, 4 |
| who began its block first | 15 | 3, 3 |
| who wants the oldest block | 13 | 4, 4 |
| who has been sent most chunks of its block | 11 | 2, 2 |
| **the same, but at most 2 s ahead of its share, and for seven turns in eight** | 13 | 3, 2 |

The bounds cost a root, and leave no slack to the limit of 3. Without them a gang that asks for many chunks at once would stop all others of its rank.
Nobody goes first while the node has sent the list of a new block. Signed `large-blocks` takes 4.2, 5.2 s over six blocks. Unsigned it gains nothing: 12.9, 19.7.

None of these, each added to the fourth row, brought the gang's 11 down to 7. They were switches for an experiment, and were not committed.

| | the gang |
|---|--:|
| givers weigh 30 and not 4 | 10 |
| being dialled gives no rank; gives it for three blocks | 8; 15 |
| askers give way an eighth as much; not at all | 9; 13 |
| three blocks change places and not eight | 9 |
| a request is late after ten times the usual | 10 |
| a request has at least three chunks; grows with what has come | 11; 16 |
| the found rate binds every connection | 10 |
| a queue is never taken for another program's | 11 |

Granting an unpaced block no more than TCP's slow start could send, added to the fifth row, gave 12.

## The second attempt

A line for each round of one node's finder, with the bytes of the gang and of the others, showed three faults.

1. **Blocks went unpaid.** A block paid for its bytes only out of what was reserved, and that is cut to two seconds of the link. After those, 500 kB went into the sockets at once.
2. **Sockets took whole blocks before a rate was known:** 700 kB, which needed 16 s to leave beside the honest askers.
3. **The finder missed a queue that connections share equally,** as they do in this test and behind a router with fair queueing. The first bytes of a new slice leave at once, and were timed. With 70 kB waiting, which
   is 650 ms, the least delay was 75 ms. Now only a whole slice is timed, or part of one that has already taken 250 ms.

Each cell is the range of the worst lag over six draws of who has dialled whom. The limit is 7.

| | every block | old blocks |
|---|--:|--:|
| 1 fixed | 10 to 13 | 9 |
| and the queue capped at 100 kB/s | 7 to 8 | 8 |
| 1 and 2, with a first window of 16 kB that grows as TCP's does | 10 to 13 | 9 to 11 |
| the same with 6 kB, growing a quarter as fast while bytes queue | 8 to 18 | 8 to 10 |
| 1 and 3 | 11 to 13 | 10 to 12 |
| all three, with a window of 3 kB that does not grow while bytes queue | 6 to 9 | 8 to 9 |
| **all three, with 6 kB and a lead of 8 s** | 6 | 5 to 6 |

No part gains much alone, which is why the first attempt's single switches showed nothing. Over 120 roots the last row still drifted to 12 and 8, against 7 and 8 with a lead of 100 s: a favourite that
had used up its lead kept all others from going early. It is now passed over.

**What failed.** Fetching only the oldest block gave 9 to 20. Counting part of a slice for as long as the last whole one fixed the gangs too, but lost the rate among fifty connections.
Requests of at least 2 KiB for each holder, which signed blocks have, gave 8 and 8.

The queue's own tests then showed two more weaknesses of the finder. Slow peers could lower the rate in a round in which the quick one had no turn, so that now takes two rounds.
And the noise of three rounds passed for another program's queue, so 50 ms must now have been withheld first.

The new timing also had a crowd deadlock once its server died. One joiner had moved two pivots beyond the last at which its largest tree was confirmed, and it alone had a part of that tree. It now stays.

## Test

`a_gang_that_fetches_every_block_does_not_jam_thin_uplinks_if_chunks_are_not_signed` and the one after it, in `crates/sync/tests/traps/thin_uplinks.rs`.
`blocks_that_take_many_seconds_are_paced_to_their_end`, in `crates/queue/tests/sending/rate.rs`.
