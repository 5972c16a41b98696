# A new node with few slots is slow to leave peers that lag far

Open.

## How it showed

In simulator seed 1000034001306 a node has four slots. Nine of the 19 peers lag by 21 roots and hand out blocks, and only one other has fresh headers. After ten minutes the node still follows the laggards.
It says that it is syncing, and gives no wrong answer.

## Cause

The laggards deliver, so they count as useful. A node that has been synced and has fallen behind swaps a peer every 6 s. One that has never been synced counts as downloading, and with
so few slots it swaps every 30 s. That is twenty tries in ten minutes.

## Fix

None. [Keeping a far peer's swap for it](bug-far-peer-loses-every-swap.md) did not help. The engine could tell the peer manager that its store is complete, so that it swaps as a node
that has fallen behind does. That has not been tried.

## Cost

None.

## Test

`known_issue_a_joiner_with_four_slots_finds_the_one_peer_that_does_not_lag` in `testing/simulator/src/tests.rs`.
