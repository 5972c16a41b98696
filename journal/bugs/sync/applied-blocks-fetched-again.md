# After a crash, a peer that was behind had applied blocks fetched again

Fixed.

## How it showed

A download had applied over 90 blocks when it lost its power. Its first peer afterwards was 90 roots behind, and 83 of them were
fetched again. Seed 5480018866 of the simulator was the same.

## Cause

The old root became the pivot, and the number of the next block went back with it.

## Fix

No pivot is chosen before the last block that was applied. Two things keep that from stopping a join. Fresh roots below it still
get votes, and if one wins, the node waits for those peers; otherwise a peer that is ahead could keep the limit out of their reach
for ever. And the limit goes once a header below it is signed later than the block was known to be applied, as after a restart of
the network. That time goes back with the clock: one that was ahead at the start used to keep the limit for as long as it had been ahead.

Counting the first pivot as applied was tried, and let a peer that only claimed a root stop the join. After a restart the store
does not tell the two apart, so there the chain must get as far as that pivot.

## Cost

A restarted download takes nothing from peers that are behind its last block, until they have caught up.

## Test

`a_first_peer_that_is_far_behind_costs_no_blocks_that_were_applied_before_a_crash` and
`a_clock_that_was_ahead_does_not_keep_a_download_waiting_after_the_network_has_restarted`, in `crates/sync/tests/traps/live_chain/`.
