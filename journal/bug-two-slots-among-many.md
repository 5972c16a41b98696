# A node with two slots can be slow to find the one honest peer among dozens

Open.

## How it showed

In seed 1000100000871 two nodes have two slots each. One of 44 peers is honest, and far away. The others lag, answer in part, or use up the node's processor time. After ten minutes both nodes were still syncing.
They said so, and gave no wrong answer.

## Cause

A node swaps a peer every few seconds, and draws the next at random. Each of the two had about 220 peers in fifteen minutes. The first never drew the honest one. The second drew it twice, and swapped it out after about 16 s,
before it had caught up. A node that has been passed over for ten minutes is dialled first, but these nodes are restarted sooner than that, whenever their trust ends.

With 50 slots the seed settles in 5 s, and with gossip that costs no processor time in 8 s.

## Fix

None, and none was tried. To dial first whoever has waited longest would find that peer within one round, but a gang that keeps making new identities has always been tried least.

## Cost

None.

## Test

`known_issue_two_nodes_with_two_slots_find_and_keep_the_one_honest_peer_of_44` in `testing/simulator/src/tests.rs`.
