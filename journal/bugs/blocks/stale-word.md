# A node confirmed blocks until it noticed a cut

Fixed. It was known from the design of [the guards of voting](../../catching-up-before-voting.md).

## How it showed

A link that is cut in silence is closed after 10 to 30 s. Until then the nodes at both ends counted as caught up, and each confirmed a block of the same number.

## Cause

A witness counted for as long as it was connected.

## Fix

[The node asks its witnesses before it writes the block.](../../asking-before-voting.md)

## Cost

One round trip for each new block. A validator's node whose only witness is paused stops confirming at once, where it went on for 10 to 30 s.

## Test

`a_node_that_has_not_noticed_a_cut_writes_no_new_block` and the two after it in `crates/sync/tests/traps/questions.rs`.
