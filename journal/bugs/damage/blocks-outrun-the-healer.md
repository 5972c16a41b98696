# Blocks kept a damaged store ahead of the only peer that could heal it

Fixed. The simulator found it, at seed 1000000000190, once other work had shifted that seed.

## How it showed

A bad sector cost a follower two pages. Bad peers sent it every block at once, and no state. The one honest peer that was near the head was two roots behind.
The node met that peer dozens of times in 1,000 s, and never asked it for anything.

## Cause

Blocks that do not make a damaged store complete wait in it, and move its tip. No pivot lies before the tip. So the node needed a peer that held the newest root,
and by the time the honest peer held a root, the tip had moved on. A damaged store gave its tip up only once a peer had served it, and none was asked.

## Fix

A store that has lost records also gives its tip up if blocks have fallen short, and a peer's newest root is fresh and lies before the tip (`blocks_outrun_repair`).
The lowest pivot then stands still, and that peer gets to it.

A bad peer can cause this by a false claim. The node then no longer tries whether later blocks happen to replace all that was lost. One true reply could already cause that.

## Test

`blocks_do_not_keep_a_damaged_store_ahead_of_the_peer_that_can_heal_it`, in the simulator.
