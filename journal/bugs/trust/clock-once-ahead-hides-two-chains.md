# A clock that was once ahead hid a second chain

Fixed, unless the clock was ahead for the handover. A tester of leads found it.

## How it showed

A node's clock was a week ahead for one block. After a later handover, a peer showed a second chain by the retired key. The node stayed `synced`.

## Cause

A header counted as misdated if it was dated well before its signers were last seen in office. That time was still a week ahead.

## Fix

It must be dated well before the handover too, as the manual says. The fix's tester moved the wrong clock to the handover itself, which is still open. To let an end in the future excuse nothing was tried and undone: a clock that is behind then made a stray header an equivocation, for good. No saved time changes, so [a clock that is behind](clock-once-ahead.md) still costs no trust.

## Test

`a_clock_that_was_once_ahead_hides_no_second_chain` in `crates/chain/tests/validators.rs`.
