# A join that had begun never ended while the state was empty

Fixed.

## How it showed

A joiner was away while a block deleted every account. It then said `not_served` for good.

## Cause

The range of an empty tree has no leaves and no proof, which is a refusal. So the gaps never closed, and no heal began.

## Fix

An empty root at the pivot begins a heal at once, which needs no peer.

## Cost

None.

## Test

`a_join_that_has_begun_ends_when_the_state_has_become_empty` in `crates/sync/tests/traps/pivots.rs`.
