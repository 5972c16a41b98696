# A node that had heard from no peer confirmed any block from before its start

The fix below is overturned: a node that has not heard [no longer applies the block](../../asking-before-voting.md), and one that is behind asks its peers for the header. If no peer has that, it [now refuses the block](../../the-anchor.md). A tester of the tools found it.

## How it showed

A second block 4 was made from a restored backup. The node was then started beside a paused peer, and confirmed it.

## Cause

A date before the node's start was taken to show that the block is one of the chain's own.

## Fix

In its first 5 s the node keeps such a block waiting for a peer. It then applies it, so that a replay goes on, but answers -32020 and names the next block. Once it has heard from a peer it confirms it.

The same was built for a node that is behind, where a date before the highest header decides. Then only the last two blocks of any replay were confirmed. That broke 13 tests and the reproducer of
[an earlier bug](half-healed-node.md), which rely on confirmation in order, and it was taken out. No hash tells the two blocks apart until the replay reaches the known header.

A second try did that only for a node that names peers. The outside check's `mended` then failed: a validator that waits for each confirmation before it sends the next block, as the manual of 0.2.0 allows,
waited for ever beside a peer that withheld blocks. It was undone too.

## Cost

A node whose peers are all down confirms no replayed block without `--go-on-from`.

## Test

`a_block_from_before_the_start_is_confirmed_only_once_the_node_has_heard_from_a_peer` in `crates/sync/tests/traps/votes/`. Two tests there expected success for such a block, and now expect the new answer.
