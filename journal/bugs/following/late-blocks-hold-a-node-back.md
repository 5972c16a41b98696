# One bad peer could keep a node on late blocks, beside a peer that had the head

**Overturned.** The rules below gave way to [one rule](../../one-rule-for-healing.md).

Fixed. These are two flaws in [the fix for far laggards](trailing-far-laggards.md). The first rule below was [replaced later](slow-blocks-pass-for-a-jam.md).

## How it showed

In each seed the prompt honest peer has no blocks.

1. In seeds 100019621 and 100079580 a bad peer hands out each block three roots late. The node was synced, and three roots behind for ever.
2. In seed 1000100110864 three far peers lag by 14 roots, and a silent one offers every block. The node was stale for most of ten minutes.

## Cause

1. Each block came within a second of the last, so no wait ran out. The rule for laggards begins at five roots.
2. That rule asks whether any peer with blocks is near the head, and took the silent one at its word.

## Fix

1. A node also heals if the peers with blocks have all been two roots or more behind one that has none, for a second and four root intervals on end. That does not hold on a thin uplink, where such a lag is usual.
   Such a heal has two root intervals in which to write something, and is tried again only after sixteen such waits. Without those limits, a peer that claimed the head and never answered put a node from four roots behind to eight.
2. A peer's blocks count only while it is credible, as in the vote on the pivot.

## Cost

A node whose only source of blocks is always two roots late heals, if a peer without blocks has the head. It is then nearer to the head, and may not hold every root. A false claim costs such a node a root of lag now and then, and [more if that peer begins to serve the heal](false-heal-makes-a-node-stale.md).

## Test

`peers_whose_blocks_are_three_roots_late_do_not_keep_a_node_from_one_that_has_the_head` and `a_peer_that_offers_blocks_and_sends_none_does_not_keep_a_node_trailing_far_laggards` in `testing/simulator/src/tests/`.
`a_peer_that_claims_the_head_and_never_answers_costs_a_node_on_late_blocks_at_most_a_root` in `crates/sync/tests/traps/live_chain/`.
