# Slow peers that held every reservation delayed others' large answers

Fixed. Found by a tester of [the fix of evictions](large-answers-evict-each-other.md), which caused it. All cases took items of 8 MB, and the first three were worse than in 0.2.0.

## How it showed

The last column has one run of each of the tester's scripts.

| case | with reservations | 0.2.0 | now |
|---|---|---|---|
| One host reads 4 kB/s on each of 16 connections | a joiner was not synced after 720 s | 3 s | 3 s |
| Six honest peers with 1 Mbit/s fetch a block before a fast one | it waits 198 s | 2 s | 2 s |
| Fast joiners keep coming beside five with 1 Mbit/s | one of five synced after 331 s and 32 drops | as bad, but three needed 111 s | 111 s, no drop |
| A joiner with 256 MiB has three slow servers and a fast one | 46 s, 7 drops | 140 s | 37 s, no drop |

## Cause

A sender kept all of an answer for as long as its reader took. So only a few could be under way, and no rule for choosing those was right: a peer that waits cannot show its speed, and
one that is dropped begins again at the first byte. A receiver could make room for a fast server only by dropping a slow one.

## Fix

A sender [keeps only a part of each answer, and makes the rest again](../../making-large-answers-again.md). Its lines, its evictions and the server's list of deferred requests are gone.
A receiver reads the start of an answer that must wait, and lets one faster peer pass the limit.

Several threads could also each make a large answer for one peer, which passed the 16 MiB that may be queued and dropped it. That was found by reading. Large answers no longer count toward that limit.

## Cost

Processor time while more large answers are under way than fit. A connection ends if its item is dropped before the last part is made. A receiver may use one answer's memory more than its limit.
It can still drop an honest slow server, if the peer that passed the limit is slow too and a far faster one waits.

## Tests

These fail without the fix:

- `slow_joiners_keep_no_fast_one_from_a_large_code_and_none_is_dropped`, in `crates/node/tests/cli/big_blocks.rs`;
- `a_fast_server_that_has_sent_nothing_yet_overtakes_a_slow_one_and_both_replies_arrive` and `answers_that_are_larger_than_all_the_memory_arrive_whole_in_either_framing`, in `crates/net/tests/sockets/budgets.rs`.
