# Some nodes whose honest peers have no blocks do not settle near the head

No longer seen. Two seeds pass since there is [one rule for healing](../../one-rule-for-healing.md), and 110129542 has passed since 0.2.0. Its node has three slots among 21 peers of which 20 are bad,
and in the failing trace all three went to a gang that is six roots late. That is [a node with few slots among many bad peers](../connections/two-slots-among-many.md), and the known issues list it as that.
Seed 1000110031245 still fails, and is [a heal through a thin link](../sync/heal-through-a-thin-link.md).

## How it showed

In seeds 110115552, 110129542 and 110147987 no honest peer has blocks. After ten minutes a node held a root three, seven and four behind the head, where the simulator asks for under three.
In 1000110031245 a join had not ended. No answer was wrong, and all four fail at `fef8ead9` too.

## Cause

Not traced. They may be [heals through a thin link](../sync/heal-through-a-thin-link.md).

## Fix

None has been tried for these seeds.

## Cost

None.

## Test

`nodes_that_get_no_blocks_settle_near_the_head` in `testing/simulator/src/tests/`. The seed passes now, though no cause was found.
