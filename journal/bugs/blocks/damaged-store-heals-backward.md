# A damaged store healed back to a stale root, and fetched its blocks again

Fixed.

## How it showed

In seed 1000108003332 a node whose store had been damaged had replayed its blocks up to 24. Then its only peers with state were at root 3, though it knew a fresh header 24.
It healed toward root 3, and fetched block 4 again, against promise 3.

## Cause

The replay did not make the store complete, so it gave up its tip. So does any store that has lost records, once a peer serves it. That tip was all that kept the pivot from going back.

## Fix

The tip's number stays as the least for a pivot, as the last block of a download that was rolled forward does (`left_tip` in `crates/sync/src/phase/follower.rs`).
It counts only while the head is fresh, and is not before that tip. While the chain stands still, an earlier root may be all that any peer will ever have.

At first, a head before the tip took its place as the least. Once the chain had gone back, as a restarted network does, that moved with every root, and peers that lagged by one were of no use.

## Cost

Such a node waits beside peers that are behind its blocks, where it used to mend its damage from them. If the chain stops, it waits until the head is stale.

## Test

`a_damaged_store_does_not_heal_back_to_a_stale_root_from_before_its_blocks` in `testing/simulator/src/tests/`, and the three tests that begin with `a_node_that_has_lost_records` in `crates/sync/tests/traps/floor.rs`.
