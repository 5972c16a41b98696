# A confirmed block that was dated before its parent was erased

Fixed.

## How it showed

Two validators' clocks differed by 15 s. The node restarted while only the parent was fresh, and healed back to it.

## Cause

A stale base above a fresh head counted as abandoned.

## Fix

Being stale contradicts nothing. Dropping that rule altogether would leave a joiner stuck for good at a misdated header with a far higher number. So a base is given up for its time only if the two are never fresh together, the head is not its parent, and no confirmed block is above the head. See [where a store stands](../../where-a-store-stands.md).

## Cost

None.

## Test

`a_confirmed_block_that_is_dated_before_its_parent_is_kept_when_only_that_is_fresh` and `confirmed_blocks_are_kept_when_an_ancestor_from_the_future_becomes_fresh` in `crates/sync/tests/traps/floor.rs`.
