# A crash shortened the trust by up to a 64th of its period

Fixed.

## How it showed

After a crash, or from a backup, `trust_left_seconds` was lower than before, by up to five hours of 14 days.

## Cause

Between handovers, the time at which the validators were last seen in office is saved only 64 times a period.

## Fix

When the store is opened, its own header renews the trust, if the network file vouches for it and it is not from the future.
Saving at every header would write all the handovers of a period each time.

## Cost

One check of signatures at each opening.

## Test

`a_crash_does_not_shorten_the_trust`, in `crates/node/tests/cli/trust.rs`.
