# A node with many far peers on thin links healed each root too late

Fixed.

## How it showed

In simulator seed 1000033010350 a node follows a root source, so it gets no blocks and heals by snap/1's trie nodes. It has 50 slots. Its honest peers are 266 ms away, and send 31.9 kB a second each.
Roots are 503 ms apart, and fresh for eight intervals. After ten minutes it was still syncing. It gave no wrong answer.

## Cause

The links together were enough. But no request was cut to less than 16 kB, which takes such a link half a second, and nothing below a node can be asked for until its whole reply is in.
So a level went to two or three peers, while most had no work. Each level of a small storage tree that had changed its shape took another round trip.

## Fix

All of it applies only to a heal that is [in a hurry](heal-needs-time.md).

- A peer is asked for as much at once as it sends in a round trip, and at least 2 kB. Peers are ranked by when they would deliver 2 kB. So a level spreads over the peers that are idle.
- A storage tree of which we have at most 15 slots is downloaded whole, unless the peer sends diffs. That takes one round trip and no proof.
- Guesses that were refused before anyone had served the root are made once more.
- The hurry lasts until the debts that its pass has left are paid. It is off while a pass has over 1,024 open nodes.

In the first minutes of the seed, a root was 8.4 intervals old on average when it had been healed. It is now 5.9.
Each heal of this seed is also [too large to keep the last root readable](heal-through-a-thin-link.md), so chance still has a part in when it settles. Without the fix, one of three builds passed it too.

[The bound](../../../docs/design/bound.md) rests on the same four rules. New work still goes by a rank that only verified replies improve, and a smaller request has an earlier deadline.

Tried and not kept: asking a second peer at once for everything, and asking always for every node that may differ. Together they took the age from 5.2 to 4.6, for many more bytes.

## Cost

More and smaller requests in a hurry, and up to 15 slots of a tree of which one has changed. No format or protocol has changed.

## Test

`a_node_that_heals_from_many_far_peers_on_thin_links_becomes_synced` in `testing/simulator/src/tests/`.
`a_heal_in_a_hurry_downloads_a_small_tree_whole_unless_it_can_have_diffs` and `guesses_that_came_before_the_peer_had_their_root_are_made_again` in `crates/sync/tests/traps/live_chain/`.
