# A clock that has been ahead since the start is only suspected

Open, but for a node that has a root source.

## How it showed

Such a node says `no_fresh_root`, and names the clock as one of two causes. It does not say `clock_off`.

## Cause

Take a node whose clock is a minute ahead, and one with a right clock in a network whose headers all take a minute to reach its peers. Both get the same bytes, at the same readings of both their clocks.
So no rule can give them different reasons, and `clock_off` [would be false](../operating/false-clock-off.md) for the second. It does not help that headers come at the chain's pace from many subnets:
a validator's node that is overloaded, or that dates its blocks early, makes them late everywhere.

## Fix

It takes a second clock that can be trusted. A root source is trusted, and HTTP dates its replies. If ours is ahead of that date by half of what is fresh, at the moment when the request was sent, the code is now `clock_off`.

Other nodes have none. Peers send no clocks, and if they did, a node's peers could all be liars, who would then have its operator set a clock that is right. The kernel's word that it is synchronised is missing in many containers.

## Cost

A root source whose own clock is that far behind, and whose roots all look late, makes a node with a right clock say that it is ahead of the network's.

## Test

`the_sources_clock_tells_a_clock_that_was_always_ahead_from_roots_that_are_all_late` in `crates/node/tests/cli/source_faults/`.
`known_issue_a_clock_that_has_been_ahead_since_the_start_is_known_to_be_off` in `crates/node/src/driver/clock.rs`.

That one cannot pass as it is. Its inputs are those of the case `((60, 0), (60, 0), false)` in the test before it, which asks for the opposite answer. It can pass only once `ClockCheck` is given a second clock.
