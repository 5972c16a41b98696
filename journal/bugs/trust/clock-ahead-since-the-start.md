# A clock that had been ahead since the start was only suspected

Fixed, unless all of a node's peers are of 0.1.0.

## How it showed

Such a node said `no_fresh_root`, and named the clock as one of two causes. It did not say `clock_off`.

## Cause

Take a node whose clock is a minute ahead, and one with a right clock in a network whose headers all take a minute to reach its peers. Both get the same headers, at the same readings of both their clocks.
So no rule over headers can give them different reasons, and `clock_off` [would be false](../operating/false-clock-off.md) for the second.

## Fix

It takes a second clock. If ours is ahead of that by half of what is fresh, and roots are steadily that late, the code is `clock_off`.

| second clock | |
|---|---|
| the root source's | HTTP dates its replies. It is trusted, so it alone counts where there is one. |
| the peers' | Each `lark/2` peer sends its time once. It is held against ours at the start of the connection, so no delay or pause can add to our lead. Each subnet has one vote, and most must agree. |
| the kernel's word that it is synchronised | Not used: it is missing in many containers. |
| a further field in RLPx's Hello | Not used: every other client would be sent it too. |

**A wrong guess.** We first refused peers' clocks, because liars could then have an operator set a clock that is right. They cannot: the advice is to turn on NTP, not to take their time,
and it is the first advice for late roots too. Nothing but the reason depends on what they say.

## Cost

If roots are all late, and the source's clock or most peers' are that far behind, a node with a right clock says that it is ahead of the network's.
That is true as it stands, and no rule can say which side is wrong: to move all clocks by the same amount changes nothing that a node sees. So the advice names both.

## Test

`a_clock_that_has_been_ahead_since_the_start_is_known_to_be_off` in `crates/node/tests/cli/reasons.rs`. The test before it has the same late roots from a peer whose clock agrees, and must not say `clock_off`.
`the_sources_clock_tells_a_clock_that_was_always_ahead_from_roots_that_are_all_late` does both under a root source.

The first replaces a unit test that was expected to fail, and could never pass: it gave the check only headers, and the test before it demanded the opposite answer for the same ones.
