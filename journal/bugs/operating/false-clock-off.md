# A node with a right clock said `clock_off`

Fixed.

## How it showed

On an overloaded machine, a node all of whose headers had come late said that its clock was ahead, and told its operator to
set it.

## Cause

A header that is late by a steady amount looks exactly like one that is seen by a clock that is ahead by that amount. No rule
over headers can tell the two apart, and the node named one of them.

## Fix

For steadily late roots the code is `no_fresh_root`, which is true in both cases. The reason gives the amount and both
causes, and the advice names the clock first. `clock_off` is kept for a root from the future, which no delay explains.

Telling them apart needs a second clock, and a running node has one: the monotonic clock. If roots once came in time, and by
that clock still come as promptly, then the wall clock has been set ahead, and the code is `clock_off`.

For a clock that has been ahead since the start there is no such evidence. A prompt peer with a short round trip shows only that
the last hop is quick: that peer may have the roots late itself, or the validators may date them early. The test below has just
that, with a right clock. Peers could send their clocks, but may lie, and snap/1 peers send none. A root source [does](../trust/clock-ahead-since-the-start.md).
The kernel's word that it is synchronised is missing in many containers.

## Cost

A clock that has been ahead since the node started no longer has a code of its own, only its own words.

## Test

`roots_from_the_future_blame_the_clock_and_roots_that_are_all_late_only_suspect_it`. It replaces a test that demanded
`clock_off` of a node whose clock was right.
`only_a_clock_that_is_set_ahead_while_headers_come_in_time_is_known_to_be_off` in `crates/node/src/driver/clock.rs`.
