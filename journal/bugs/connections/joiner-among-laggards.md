# A new node with few slots was slow to leave peers that lag far

Fixed.

## How it showed

In simulator seed 1000034001306 a node has four slots. Nine of the 19 peers lag by 21 roots and hand out blocks, and only one other has fresh headers. After ten minutes the node still followed the laggards.
It said that it was syncing, and gave no wrong answer.

## Cause

The laggards deliver, so they count as useful. A node that has been synced and has fallen behind swaps a peer every 6 s. One that had never been synced counted as downloading, and with
so few slots it swapped every 30 s. That is twenty tries in ten minutes.

## Fix

The engine tells the peer manager when its last complete root is stale. From then on, while the node needs peers, it counts as one that has fallen behind.
[Keeping a far peer's swap for it](far-peer-loses-every-swap.md) had not helped.

## Cost

A node with under 50 slots that starts from an old root swaps more often during its heal: every 6 s, as one with 50 does. Its fastest half are still kept.

## Test

`a_joiner_whose_root_is_stale_swaps_as_often_as_a_node_that_has_fallen_behind` in `crates/net/src/peer_manager/tests/`, and
`the_engine_says_when_its_complete_root_is_stale` in `crates/sync/tests/traps/waste.rs`.
The seed is `a_joiner_with_four_slots_finds_the_one_peer_that_does_not_lag` in `testing/simulator/src/tests/`. Other changes had made it take another course, so it also passes without the fix.
