# A gang that had all the first places could get every dial, for good

Fixed.

## How it showed

[A gang that calls on every node](gang-calls-on-everyone.md) leaves some joiners without an honest peer. The model of that was run on for two hours, with discovery's later queries added, and with fewer honest nodes in each list.
The gang was never found useless. This is how long the last of twelve joiners was without an honest peer:

| honest nodes in a list | before | after |
|--:|--:|--:|
| 30 | 233 s | 60 s or less |
| 10 | 1,593 s | 633 s |
| 0 | all of the two hours | 665 s |

The fix does nothing in the first ten minutes, so the difference in the first row is chance. In the peer manager's test world, a server that was last in the order of 400 was not dialled in 10,200 s.

## Cause

Each swap is drawn from the first 96 nodes in our order that are not connected, and the peer that leaves goes back among them. A node further back was dialled only when peers were found useless.
So all depended on discovery happening on an honest node in the first places, although the honest bootnodes were known from the start.

## Fix

While a node needs peers, one dial in four goes to a server that has been passed over for ten minutes. Bootnodes come first, since no gang can become one, and then the one that has waited longest.
Nothing changes for a node that has no more than 96 to choose from.

If no honest bootnode serves, or has room, a joiner goes through the nodes that it knows at one in 24 s.

## Cost

A node that has needed peers for long dials each bootnode once in ten minutes. A quarter of its swaps no longer follow the order, and so go to a gang as often as that is among all the nodes that it knows.

## Test

In `crates/net/src/peer_manager/tests/`: `a_gang_that_has_all_the_first_places_does_not_keep_a_joiner_from_a_bootnode` and `a_joiner_that_never_finishes_dials_even_the_last_server_in_its_order`.
