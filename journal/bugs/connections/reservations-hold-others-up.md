# Slow peers that hold every reservation delay others' large answers

Partly fixed. Found by a tester of [the fix of evictions](large-answers-evict-each-other.md), which caused it. All three cases took an item of 8 MB, and were worse than in 0.2.0.

| case | with reservations | 0.2.0 | now |
|---|---|---|---|
| One host reads 4 kB/s on each of 16 connections | a joiner was not synced after 720 s | 3 s | fixed |
| Three honest peers with 1 Mbit/s fetch a block before a fast one | it waits 63 s, and 198 s behind six | 2 s | open |
| Fast joiners keep coming beside three with 1 Mbit/s | those are dropped 8 times, and need 246 s | 111 s | open |

The first two do not show if the victim has a second server.

## Cause

Subnets took turns only among those that waited, and a line was judged by the sum of its rates. A peer that waits is sent nothing, so it cannot show its speed.
One that has shown it evicts the slowest transfer, however near that is to its end.

## Fix

A subnet that holds several reservations of a line gives up its slowest to a subnet that has none. That cannot go in circles, since no subnet loses its last.

The other two pull in opposite directions, and no threshold serves both. Each connection holds its own sealed copy of the item. Sealing it piece by piece from one shared copy
would make a slow reader cost next to nothing. That has not been tried. The reservations stay, since without them twelve honest joiners never finished.

## Tests

`a_subnet_that_holds_a_whole_line_makes_way_for_another_but_not_for_itself` fails without the fix. The open cases are
`known_issue_a_fast_newcomer_does_not_wait_for_slow_transfers` and `known_issue_a_slow_transfer_outlasts_a_fast_peer_that_waits`.
