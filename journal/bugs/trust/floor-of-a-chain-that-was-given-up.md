# Damage put the floor back on a chain that was given up

Fixed.

## How it showed

With three real nodes. One was at block 10 when the network was restarted from block 1. It followed the new chain to block 5, and then lost the last file of its log.
Beside a peer at the new block 2 it said `synced` there, and gave that block's balance.

## Cause

The repair took the store back to the old block 10. That is higher than 5, so the opening raised the floor to it. The network file contradicts that block, which left no floor at all.
Blocks that the node had confirmed since the restart were not offered either, since they neither follow the base nor lead to it.

## Fix

An opening raises the floor only to a header that can go on from it: one by the same validators, or by later ones and dated no earlier. Otherwise the engine is given both headers,
and the network file decides which counts. The node offers the blocks that lead to the floor.

That first fix was a guess by epochs and dates, and an old chain with further handovers and later dates passed it. The store cannot tell that from a kill just after a handover.
So an opening that raises the floor across a change of validators also keeps the header before (`Floor::other`), and the engine counts every one that the network file does not contradict.
Not raising at all was rejected: after such a kill, the base would have had no second witness.

## Cost

None. The commands that only read still see the old chain's block until the node has healed.

## Test

`damage_that_brings_back_a_longer_chain_which_was_given_up_leaves_the_floor_and_the_blocks` and the test after it, in `crates/sync/tests/traps/network_files.rs`.
