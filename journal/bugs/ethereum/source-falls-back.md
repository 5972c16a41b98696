# A root source that fell back to block 0 wiped the store

Fixed. Its rule that any fresh head lowers the floor is [overturned](source-lags.md).

## How it showed

go-ethereum came back from `kill -9` at its genesis, and the node healed to that.

## Cause

Under a root source any head that was not linked to the base freed the pivot.

## Fix

A head below the base lowers the floor only if it is fresh, or is dated later than the base. Otherwise reads stop and the data stays. See [where a store stands](../../where-a-store-stands.md).

## Cost

A chain that was reset to an old, stale genesis is followed only from its first new block.

## Test

`a_source_that_falls_back_to_an_old_block_stops_reads_and_costs_no_state` in `crates/sync/tests/traps/root_source.rs`.
