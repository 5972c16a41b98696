# A repeated round without a key made another block if the parent's clock was ahead

Fixed. A tester of the chain found it.

## How it showed

`block` made another header from the same changes, and `sign` refused it.

## Cause

The noted date was dropped if it was before the parent's.

## Fix

The parent's date plays no part, as it does not for a round with a key.

## Cost

A proposer whose clock was under an hour behind keeps that date for the round, unless it gives `--instead-of`.

## Test

`a_round_without_a_key_is_repeated_though_the_parents_clock_was_ahead` in `crates/node/tests/cli/key_records.rs`.
