# `stored_bytes` stood still while a node followed

Fixed.

## How it showed

After a block of 100,000 slots, `/status` and the metric gave the size from before it, until a restart.

## Cause

The engine took the size from writes of ranges and of healed leaves, and not from blocks.

## Fix

It takes it from both.

## Cost

None.

## Test

`the_size_that_is_reported_follows_the_blocks` in `crates/sync/tests/traps/blocks/`.
