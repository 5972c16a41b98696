# A node with many far peers on thin links heals each root too late

Open.

## How it showed

In simulator seed 1000033010350 a node follows a root source, so it gets no blocks and heals by snap/1's trie nodes. It has 50 slots. Its honest peers are 266 ms away, and send 31.9 kB a second each.
After ten minutes it is still syncing. It gives no wrong answer.

## Cause

It is like [a heal through a thin link](bug-heal-through-a-thin-link.md), but here the links together would be enough. Roots are 503 ms apart, and fresh for eight intervals, or 4.0 s. The node made 142 passes in 595 s, of 214 kB on average.
Near the end of the run each took about five seconds. The levels of a pass follow one another, and one reply of 24.6 kB took 0.9 s while most of the peers had no work.

The slots are not the cause: they are full, and honest peers answer throughout.

## Fix

None. Smaller requests to more peers might shorten a pass enough. That has not been tried.

## Cost

None.

## Test

`known_issue_a_node_that_heals_from_many_far_peers_on_thin_links_becomes_synced` in `testing/simulator/src/tests.rs`.
