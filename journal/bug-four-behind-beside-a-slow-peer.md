# A node without blocks can stay four roots behind beside a slow and a silent peer

Open.

## How it showed

In seed 105271678 no peer has blocks. One is honest and near, one is slow and one is silent. After ten minutes the node was four roots behind, where the simulator asks for under three.

## Cause

Not traced. The [usual cause](bug-lag-without-blocks.md) of such a lag is fixed.

## Fix

None has been tried.

## Cost

None.

## Test

`known_issue_a_node_without_blocks_stays_within_three_roots_beside_a_slow_and_a_silent_peer` in `testing/simulator/src/tests.rs`.
