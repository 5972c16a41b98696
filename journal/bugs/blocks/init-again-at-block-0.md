# A node that ran `init` again went by a peer that had stopped at block 0

Fixed. Found by a tester of the votes, who attacked [the names of stores](../../a-witness-names-its-store.md).

## How it showed

Three nodes met at block 0, and one stopped. The others confirmed three blocks. One of those went down, and the other lost its disk and ran `init` again. It confirmed a second block 1, in 2 of 2 runs.

## Cause

Any unrecorded witness at block 0 counted, so that a network can begin.

## Fix

Such a witness counts for that reason only while nobody has vouched for its store. That alone left the bug in 2 of 3 runs, since the first answers come from peers that cannot vote yet. So an answer from block 0 now vouches for the store too.
A peer that stopped before any answer still counts.

## Cost

A node fresh from `init` needs that a peer which has already been vouched for can vote, as at any other block.

## Test

`a_node_fresh_from_init_goes_by_one_witness_that_cannot_vote_only_if_both_are_new_at_block_0`
