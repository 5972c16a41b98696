# A clock that was once ahead lengthened trust, and spoiled `network current`

**Closed by [the anchor](../../the-anchor.md):** parent hashes now choose the chain, and the rules below that go by dates are gone.

Fixed for `network current`. Open for the trust: the first fix was undone. On a validator's machine a header's date comes from that same clock, so a fresh header does not show that the clock is right. Its tester set the clock back for one block, and the node lost all trust for good, at once or at a restart weeks later. `one_block_under_a_clock_that_is_behind_shortens_no_trust` guards against that.

A tester of validators found it.

## How it showed

A validator's machine was a week ahead for one block. With its clock right again, its node had 21 days of trust left, of 14, and wrote a network file that started no node.

## Cause

The time at which the validators were last seen in office only ever rose.

## The fix that was undone

A fresh header with a higher number than the latest shows that the validators' clock agrees with ours. All noted times that are in the future are then set to now, those of retirements too.

To do that at every start would be wrong: a machine that boots with its clock behind would lose its trust. A replayed header has a lower number, and changes nothing.

## Fix

A network file is dated no later than the clock. That only claims less, and changes nothing that is saved.

## What is left

A node sees its clock, and the headers with it, go forward by a week and then back. Either the clock was ahead, or the chain stood still for a week and the clock is behind now. Both give the same readings.
To keep the later time lengthens trust in the first case, by less than one period, and only if the node gets no more headers. To drop it shortens trust in the second, and can halt the chain. The node keeps it.

With a period of 14 days, both cases give the readings day 0, day 7, day 0 and, after a reboot, day 15. In the first, the last header is 15 days old and must not be trusted. In the second it is 8 days old and must be.
A monotonic clock shows that the wall clock was set, and not which setting was right. It could count the time for which the node runs without a header, but the danger is to a node that was off.

## Test

`a_clock_that_was_once_ahead_dates_no_network_file_in_the_future` and `known_issue_a_clock_that_was_once_ahead_lengthens_no_trust` in `crates/chain/tests/validators/`.
