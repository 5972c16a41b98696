# A node whose peers have no blocks stays three or four roots behind

Open.

## How it showed

The simulator once required every node to be within three roots of the head, at three roots in a row. Where the honest peer has no blocks, seed 1061 never gets there: its two nodes
heal about 270 times in ten minutes, and end four roots behind. Seed 1338 failed in the same way. So that rule is [not applied](outside-check.md) where there are no blocks.

## Cause

A complete node heals only once a peer is two roots ahead, and it has waited a second for the block. That is two roots in this seed, and a heal takes over a second more.

## Fix

None was built. The wait could be dropped when no peer offers any block. But a validator's node among such peers would then begin a heal whenever its own block was a moment late.

## Cost

None.

## Test

`known_issue_a_node_whose_peers_have_no_blocks_stays_within_three_roots_of_the_head`, among the simulator's tests, runs that seed under the old rule. It is expected to fail.
