# A node that is syncing can go from the winner of two headers to the loser, if both have one root

Open.

## How it showed

In seed 1000105118287 the validators sign two headers for number 16, both with the root of 15. A node's base is the one that the chain went on from. When both are stale, and the chain is at 25, its base becomes the other.
Its state and its number stay the same, and it answers no read at a stale header.

## Cause

Not traced. It happens just after a peer has sent it a block 16, and several of its peers are still at that number.

## Fix

None has been tried.

## Cost

None.

## Test

`known_issue_a_node_does_not_go_from_the_winner_of_two_stale_headers_to_a_loser_of_the_same_root` in `testing/simulator/src/tests.rs`.
