# One old block for each root kept a node from healing

Fixed.

## How it showed

A node came back after 90 roots. Its honest peers held every root, but not the blocks that it needed. One peer offered one more
old, true block with each new root. The node never synced.

## Cause

Any block after the base ended the heal pass, and the next pass began from the top at a newer root.

## Fix

While peers serve a heal, blocks end it only if they reach its pivot. A heal counts as served if state that verified has come
within the time for which a follower waits for a block. So a peer that only claims a root cannot keep true blocks from being
applied.

## Cost

A node that has begun to heal, and then gets only some of its missing blocks, skips their roots. In the test a return takes 8.3 s
of virtual time beside such a peer, and 3.7 s without it.

## Test

`one_peer_that_offers_one_old_block_for_each_root_cannot_keep_a_node_from_healing` in `crates/sync/tests/traps/live_chain/`.
