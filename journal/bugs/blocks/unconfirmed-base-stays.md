# A block that was never confirmed did not give way to the network's

The first fix is overturned: [a node no longer writes such a block](../../asking-before-voting.md). The second stands. A tester of the guards of voting found the first case, and a review the second.

## How it showed

1. A node that had heard nobody applied an old draft of block 4. Its peer then showed the confirmed block 4. A retry of the draft succeeded, and the chain went on from it.
2. A stray block with the right root came just as a large heal had reached that root. The node then refused the real blocks until a peer led it on.

## Cause

Every base was a floor, whether or not anybody had been told of it.

## Fix

1. The store notes such *unlinked* blocks before it writes them. If a peer's chain ends in another block of the last one's number, the node is behind. It heals once that chain goes on.
   An unlinked block is confirmed only by a node that has caught up: a peer that shows it may have got it from us. Nor does its date make the chain's later headers look misdated.
2. A submitted child of the other header decides, if both have one root and the base was never confirmed. The store is declared at that header, with no peer.

**A first version did harm.** It left the blocks at once, for any header against them. Its tester had two nodes each leave its base for the other's, so that neither had a state, and one leave the real block for a draft that its peer had only refused.
To yield only to a peer that serves the root would not do either: a joiner may have copied the draft. So the node keeps its data, and a proof's headers say nothing of a peer's chain.

Not chosen: to give up *every* base that the node has not confirmed. Two followers with different blocks would swap, and one would leave a block that is confirmed elsewhere.
To let the real block replace the stray at once would also let the stray replace the real one.

## Cost

A node on a draft waits until the next block is made elsewhere. If validators have signed on top of a draft, the longer chain wins, as in any fork. One more sync for each unlinked block, and a field in the notes of format 12. In the second case the real block itself is still refused, and must come before its child in the same run.

## Test

`a_draft_from_before_a_peer_was_heard_does_not_keep_the_node_from_that_peers_chain` and the three after it in `crates/sync/tests/traps/votes/`.
`the_real_blocks_replace_a_stray_with_the_right_root_that_has_ended_a_large_heal` in `crates/sync/tests/traps/blocks/during_heals.rs`.
