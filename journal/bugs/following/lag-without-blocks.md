# A node whose peers had no blocks stayed three or four roots behind

**Overturned.** The rules below gave way to [one rule](../../one-rule-for-healing.md).

Fixed.

## How it showed

The simulator requires every node to be within three roots of the head, at three roots in a row. Where the honest peer has no blocks, seed 1061 never got there: its two nodes
healed about 270 times in ten minutes, and ended four roots behind. Seed 1338 failed in the same way. So for a time that rule was [not applied](../../outside-check.md) where there are no blocks.

## Cause

A complete node healed only once a peer was two roots ahead, and it had waited a second for the block. That is two roots in this seed, and a heal takes over a second more.

## Fix

It waits so only once. After that it heals as soon as a peer holds the next root, until a block comes, as long as no peer offers the block of its own root or a later one. A submitted block counts, so a validator's node
does not begin a heal whenever its own block is a moment late. The simulator's rule is restored.

A peer that offers blocks and never sends them cost a wait of four roots before each heal. That wait is not repeated either, until a block comes. This used to hold only once heals had been late.

With the rule restored, gang seed 1000938 failed. Nine peers of ten send each block 13 s late, which looks like a jam, and the node trailed them by eight roots. Once it has given up on such blocks, it now goes on healing
for as long as its heals end within a root interval, or until a block comes in time. The first wait can still last 32 intervals, and a gang can bring on another by sending one block promptly.

Two wider rules were tried first. Without the wait after any heal, a join's too, six tests on thin uplinks failed: in a network whose nodes have all just joined nobody has a block yet.
Without regard to what peers offer, two failed.

## Cost

Among such peers a node heals to nearly every root, and not to every second one.

## Test

`a_node_whose_peers_have_no_blocks_stays_within_three_roots_of_the_head` runs both seeds, among the simulator's tests. In `crates/sync/tests/traps/blocks/`:
`a_node_whose_peers_have_no_blocks_waits_for_one_only_once_until_it_gets_one`.
