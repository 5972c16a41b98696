# A node that was away threw out the fresh blocks before a misdated handover

Fixed.

## How it showed

In simulator seed 2000034002493 a node came back after 13 s, and asked for the same five blocks once in every round trip. It kept each only when that had grown stale. A kill meanwhile cost it blocks that
it had been sent, against promise 3.

## Cause

The time of a handover that is dated far ahead does not count, so its validators are taken to have retired when they were last seen, which was before the node went away. A fresh header of validators who retired
that long ago is taken for a misdated stray, and dropped. The fetcher then still lacked its block.

## Fix

Such a header is kept if a known header names it as its parent, and the head is fresh and of a later epoch. No stray is anybody's parent, and the node cannot take it for the head.

The blocks are thus taken from the handover backward. That took a round trip for each, until they were [kept meanwhile](blocks-before-a-handover-fetched-again.md). If they are more than may wait in memory, the first ones still wait until they are stale.

## Cost

None.

## Test

`a_node_that_was_away_takes_the_fresh_blocks_before_a_handover_that_is_dated_far_ahead` in `crates/sync/tests/traps/handovers.rs`.
