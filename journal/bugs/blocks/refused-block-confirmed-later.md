# A refused block was confirmed once the node was past its number

Fixed.

## How it showed

A block with a wrong root was refused. A peer announced its header, and the node healed to a later root. Submitted again, the block succeeded,
and was passed on.

## Cause

A block at or below the base succeeded if its header was the known one for that number. That header may only have been heard of.

## Fix

It succeeds only if parent hashes lead from the base to it.

## Cost

A right block that is submitted late gets "does not need it" if the node lacks a header in between.

## Test

`a_refused_block_is_not_confirmed_once_the_node_has_healed_past_its_number` in `crates/sync/tests/traps/all_or_nothing.rs`.
