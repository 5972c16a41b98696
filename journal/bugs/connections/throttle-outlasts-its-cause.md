# A throttle held fast joiners to slow readers' rate, and outlasted a slow link

Fixed. A tester of peers found it.

## How it showed

| case, in Mbit/s | before | after, one run each | without the trigger |
|---|--:|--:|--:|
| a joiner with 100, beside six near ones with 2 and a follower | 15 to 21 | 47 | 90 |
| joiners with 100, beside one host that reads slowly on 14 connections | as little as 0.7 | 60 to 86 | 83 to 85 |
| eight joiners, from 5 s after their server's link went from 8 to 100 | 8 or 9 | 95 to 97 | 96 |

## Cause

A [throttle](../../holding-a-crowd.md) takes what full sockets deliver for the link's capacity. It then paces all who could show that to be wrong, newcomers too. The capacity grew by only 0.5% a second.

## Fix

For one second in eight, one connection that waits for the throttle is not paced. If the link then delivers over a quarter more than the capacity, the throttle ends and the link is measured anew.

- *Faster growth* had been tried before, and blocks lost more than the link gained.
- *Leaving newcomers out of the group* was not built. It does nothing for a link that recovers, and a leech could always be a newcomer.
- *Lifting the whole throttle now and then* was not built. Every connection would fill the proxy again.

**A wrong guess.** The connection that had waited longest was probed first. Those were the slow readers, so the fast joiner still got only 22 Mbit/s. One that has never shown its speed now goes first.

## Cost

During a probe, a favoured connection shares the link with one more.

Blocks behind a proxy may be slower. With `scripts/uplink` at 15 Mbit/s and `--relay`, a block's median was 818 ms beside nine downloads, and 936 ms with eight of them slow.
The throttle's own entry has 675 and 798. These are single runs on a busy machine, and the old code was not run beside them.

## The newcomer was still slow

**How it showed.** The joiner above got half of its link, and under load a third. In the queue's model, beside seven readers of 40 kB/s that leave 86%, it got 13% in its first three seconds and 69% later.

**Causes.** It waited for up to 8 s for its probe. That ended the throttle, but 2 s later a new one began: the slow readers' sockets were still full, and the slow follower still had less than its due.

**Fix.** A newcomer may have the next probe early, and the pause after it is that much longer. And no throttle begins while one lesser connection is faster than all the full ones and the favoured one together.
TCP would not share a full link so unevenly, so those are slow readers. The model now gives 84% and 86%. The real joiner got 90.5 Mbit/s in each of three runs at once on three cores, against 42 to 53 before.

**Not kept.** Letting such a connection out of the group of a running throttle gave 83%. By reading, it would stay unpaced for good, and hold the rest to their bare due.

**Cost.** With a new leech every second, blocks get 62% of the model's link, against 63%. Only one newcomer in 8 s is probed at once, so a fast one that comes just after a slow one still waits.

## Test

In `crates/queue/tests/sending/proxy.rs`: `slow_readers_do_not_hold_a_fast_newcomer_to_their_rate` and `a_throttled_group_gets_the_link_soon_after_that_has_become_faster`.
The first asks for 70% of the link over two minutes, where 1% was seen before. As first written it measured 30 s, and got 69% with the fix.
`that_newcomer_has_70_percent_in_its_first_half_minute` and `that_newcomer_has_half_of_the_link_in_its_first_three_seconds` fail without the second fix.
`blocks_keep_most_of_the_link_beside_leeches_that_are_ever_new` guards against its going too far.
