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

During a probe, a favoured connection shares the link with one more. A fast newcomer is still held for up to 8 s, which is much of the short join above, and 8 s more for each slow newcomer that is probed before it.

Blocks behind a proxy may be slower. With `scripts/uplink` at 15 Mbit/s and `--relay`, a block's median was 818 ms beside nine downloads, and 936 ms with eight of them slow.
The throttle's own entry has 675 and 798. These are single runs on a busy machine, and the old code was not run beside them.

## What is left

Beside seven readers of 40 kB/s, the newcomer has all that they leave, 86%, in its fourth second. But it stays in the paced group, falls to about half in every third second, and so averages 69%.

Letting a connection out of the group once it is faster than all its competitors together was built. The newcomer then got 83%, and the queue's other tests passed. It was not kept: by reading, that connection would
stay unpaced for good, and hold the rest of the group to their bare due, whoever it belongs to.

## Test

In `crates/queue/tests/sending/proxy.rs`: `slow_readers_do_not_hold_a_fast_newcomer_to_their_rate` and `a_throttled_group_gets_the_link_soon_after_that_has_become_faster`.
The first asks for 70% of the link over two minutes, where 1% was seen before. As first written it measured 30 s, and got 69% with the fix.
