# A node trailed far laggards by their blocks, beside a peer that had fresh roots

Fixed. The fix below has since been replaced, in part or whole, by [one rule for healing](../../one-rule-for-healing.md).

## How it showed

In simulator seeds 1000060012358 and 1000070016936 a node has three slots. Eight or nine far peers lag by 15 or 22 roots, and hand out blocks. One honest peer is prompt, and has none.
After ten minutes the node was still stale. It said so, and gave no wrong answer.

## Cause

There were two.

A node waits for blocks until it has not gained for a second and four root intervals, or eight times as long where it suspects a jam. A stale node swaps a peer every 6 s. So the prompt peer was
asked for nothing, or its heal was ended by the laggards' next block, and it lost its slot again.

It also seldom got one. A dial to any of these peers takes over a second, so a second dial begins for each swap, answers too late, and is turned away. That counted as a failure.
A node that has failed is dialled in one turn of four, and with two dials for each swap that turn can always be the second. In one seed the prompt peer was turned away at five of its last six dials.

## Fix

A node heals after one second without gain, jam or not, if all peers that have blocks are over four roots behind one that has none. No block on offer could bring it near the head then.
A false claim starts a heal that nobody serves, and blocks go on over that.

While a node is behind, one that it has dialled and turned away has not failed. Such nodes are dialled first for the next swaps, in the order in which they answered. They had all been drawn before, so a gang gains no chances.

With the first rule only outside a jam, and those nodes in any order, the first seed took 454 s, and the second had not settled after 270 s. They now take 248 and 143 s.

## Cost

Such a node heals where it might have found a peer with fresh blocks a little later.

## Test

`a_node_that_trails_laggards_by_their_blocks_heals_as_soon_as_a_peer_has_fresh_roots` in `crates/sync/tests/traps/live_chain/`, and
`a_server_that_answered_too_late_for_one_swap_is_dialled_first_for_the_next` in `crates/net/src/peer_manager/tests/`.
The first seed is `a_node_with_three_slots_leaves_laggards_that_have_blocks_for_a_far_peer_that_has_none` in `testing/simulator/src/tests/`.
