# A majority that lagged kept a healing node stale

Fixed.

## How it showed

A node without blocks had one honest peer at the head, and two that were 20 roots behind. It healed to one stale root after
another.

## Cause

A root is young for 32 intervals and fresh for 8, and the majority chose among the young ones.

## Fix

Once a heal has ended, and the store is behind by half of what is fresh, the next pivot is one of the two newest roots that a
credible peer offers. To take any fresh root would not do: a majority that is seven roots behind offers one, and it is stale when
the heal ends.

## Cost

In that state a single peer that is ahead chooses the pivot, and the others are of no use until they have it, or until that peer
fails.

## Test

`a_majority_that_lags_cannot_keep_a_node_that_heals_on_stale_roots_for_ever` in `crates/sync/tests/traps/live_chain/`.
