# A block in pieces was confirmed before it was declared

Fixed.

## How it showed

Right after `submit` had succeeded, `block` signed the same number again and `backup` gave the block before.

## Cause

The engine answered after the replay, and declared the root in a later write. Commands stop short of provisional writes.

## Fix

A replay that completes the store declares it in the same job, and the answer follows that. See [where a store stands](../../where-a-store-stands.md).

## Cost

None.

## Test

`a_block_in_pieces_is_declared_by_the_time_that_it_is_confirmed` in `crates/sync/tests/traps/all_or_nothing.rs`.
