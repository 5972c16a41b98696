# Where chunks are not signed, a gang that fetches every block keeps followers on thin uplinks behind

Open. c6ddbc0f did better here.

## How it showed

In `thin_uplinks.rs`, blocks need a third of every uplink. With a validator that does not sign [the lists of chunks](blocks-in-chunks.md), four of its tests missed their limits. Two still do.

| worst lag | at first | now | limit | c6ddbc0f |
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

## Test

`known_issue_a_gang_that_fetches_every_block_does_not_jam_thin_uplinks_if_chunks_are_not_signed`, in `crates/sync/tests/traps/thin_uplinks.rs`, which is expected to fail.
The other tests there run unsigned, but for the two gangs above and one more. Running all both ways would cost 270 s more of processor time.
