# A node on an old disk answered from an old block

Fixed. A tester who checked a cluster's record found it.

## How it showed

A node with no peer yet was given block 7, asked for block 2, and got it. It then said `synced` at 2.

## Cause

To have had no peer counted as having listened. And the header of a block without its parent was forgotten.

## Fix

The first read goes by the same knowledge as a vote: see [the decision](../../catching-up-before-voting.md).

## Cost

A node that was given peers answers nothing after a start until one of them, or any other, has connected.

## Test

`a_fresh_block_that_is_sent_again_is_not_read_by_a_node_that_has_not_heard_or_was_shown_a_later_one` in `crates/sync/tests/traps/votes/`.
