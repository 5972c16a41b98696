# A clock that was once ahead hid a second chain

**Closed by [the anchor](../../the-anchor.md):** parent hashes now choose the chain, and the rules below that go by dates are gone.

Fixed, unless the handover was dated ahead and the second chain has stopped. A tester of leads found it.

## How it showed

A node's clock was a week ahead for one block. After a later handover, a peer showed a second chain by the retired key. The node stayed `synced`.

## Cause

A header counted as misdated if it was dated well before its signers were last seen in office. That time was still a week ahead.

## Fix

It must be dated well before the handover too, as the manual says. The fix's tester moved the wrong clock to the handover itself. To let an end in the future excuse nothing was tried and undone: a clock that is behind then made a stray header an equivocation, for good. No saved time changes, so [a clock that is behind](clock-once-ahead.md) still costs no trust.

Now a header is also an equivocation if it is fresh and its number is above the handover's. A block that was refused for its date has the handover's own number, and no node lets `block` build on it. So a slow clock still makes no proof of it.
A second chain that is no longer fresh stays hidden, but no node reads from it.

## Test

`a_clock_that_was_ahead_for_the_handover_itself_hides_no_second_chain_that_goes_on`, `known_issue_a_handover_that_was_dated_ahead_hides_no_second_chain_that_has_stopped` and
`a_clock_that_was_once_ahead_hides_no_second_chain` in `crates/chain/tests/validators/`.
