# A peer that sends its blocks slowly can keep a node four roots behind

Open.

## How it showed

In seed 105271678 the honest peer has no blocks. A slow and a silent peer offer each block at once, and the slow one sends it seconds later. After ten minutes the node was four roots behind,
where the simulator asks for under three. A root is fresh for eight intervals.

## Cause

A follower tries a heal if the peers with blocks *announce* older roots than a peer without, or if it stays more than four roots behind. This peer announces the newest root, and its blocks come just often enough.

## Fix

None has been built. It could try that heal whenever it stays three behind a peer without blocks. But a node that is short of processor time would then take on heals too, and more work for such nodes [has kept a network down](bug-network-stays-behind.md).

## Cost

None.

## Test

`known_issue_a_peer_that_sends_its_blocks_slowly_does_not_keep_a_node_four_roots_behind` in `testing/simulator/src/tests.rs`.
