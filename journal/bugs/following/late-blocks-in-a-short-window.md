# Laggards' blocks could keep a node a whole short window behind

Fixed. The fix below has since been replaced, in part or whole, by [one rule for healing](../../one-rule-for-healing.md).

## How it showed

In seed 104054095 peers keep five roots. Eleven laggards hand out each block five roots late, and the one prompt honest peer has no blocks. After ten minutes a node was four roots behind, where the simulator asks for under three.
Seed 300752, with the same window, ends five roots behind and looks like it.

## Cause

The node did [get ahead of the late blocks](late-blocks-hold-a-node-back.md), in a tenth of a second. But these laggards watch it. When it was about to heal again they offered just its next block, which made it wait,
and so they led it back to five roots behind. The next try was over a minute away, since a try that had worked was followed by the same pause as one that had failed.

## Fix

[A try that gains on the chain](slow-blocks-pass-for-a-jam.md) is followed by the next as soon as the node is two roots behind. Over ten minutes the mean lag in both seeds is now 0.6 roots.

To drop the limits on all tries also cured the first seed. But a false claim to the head could then make a node stale.

## Cost

That of the other fix.

## Test

`laggards_with_blocks_do_not_keep_a_node_a_short_window_behind` in `testing/simulator/src/tests/`.
