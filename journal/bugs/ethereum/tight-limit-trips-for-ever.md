# Catching up tripped a tight rate limit again and again

Fixed. Found by a tester of [the fix before it](catching-up-trips-the-limit.md).

**How it showed.** A provider banned for 30 s at a rate a little above what following takes. After one ban, the node met the next within seconds of each one's end.

**Cause.** The rate for skipped blocks doubled with each poll, even if the node was gaining well. It also began above that of the polls, each of which waits for its answer. And the two other calls for each new head came on top.

**Fix.** After a pause each call of catching up takes the place of a poll: one at a time, with a poll's wait before it. The number at once doubles only after a poll that finds at least half as many skipped blocks as the last, as on a fast chain or once there are none (`throttle.rs`).

**The first version** began one at a time however slow the source was. With answers in 0.7 s and a block a second, a tester of the fix saw reads return 30 to 39 s after a pause of 20 s, where they had taken 5 s.
Following makes three calls for each block, so catching up now asks for at least three blocks in a root interval. That case takes 9 s. A further tester found that three slow answers then left it wide, so it narrows again once they are prompt.

These are 75 s after one ban, with go-ethereum behind a proxy that counts calls in any second. Each is one run.

| limit, round trip, root interval | most calls in a second: following | before | after | new bans, before and after | reads of 150, before and after |
|---|---|---|---|---|---|
| 8, none, 2 s | 7 | 9 | 7 | 3, 0 | 69, 142 |
| 10, none, 2 s | 7 | 10 | 7 | 0, 0 | 143, 143 |
| 10, 150 ms, 1 s | 6 | 11 | 6 | 3, 0 | 0, 129 |

**Cost.** After a pause, each skipped block takes a round trip longer, and reads wait for that. A start, or an outage that asks for no pause, can still trip a limit once.

**Test.** `a_node_that_gains_on_the_chain_after_a_pause_asks_no_faster_than_it_polls`, which fails without the fix.
