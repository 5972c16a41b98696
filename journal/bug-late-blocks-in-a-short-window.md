# Laggards' blocks can keep a node a whole short window behind

Open.

## How it showed

In seed 104054095 peers keep five roots. Eleven laggards hand out each block five roots late, and the one prompt honest peer has no blocks. After ten minutes a node was four roots behind, where the simulator asks for under three.
Seed 300752, with the same window, ends five roots behind and looks like it.

## Cause

Not traced. The node does try [to get ahead of late blocks](bug-late-blocks-hold-a-node-back.md), but only briefly and seldom.

## Fix

None. The seed passes without those limits on such tries, but then a false claim to the head can make a node stale, which is worse.

## Cost

None.

## Test

`known_issue_laggards_with_blocks_do_not_keep_a_node_a_short_window_behind` in `testing/simulator/src/tests.rs`.
