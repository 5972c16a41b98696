# A node that had heard from no peer confirmed any block from before its start

Fixed for a node that names peers. Open for one that is behind and names none. A tester of the tools found it.

## How it showed

A second block 4 was made from a restored backup. The node was then started beside a paused peer, and confirmed it.

## Cause

A date before the node's start was taken to show that the block is one of the chain's own.

## Fix

In its first 5 s the node keeps such a block waiting for a peer. It then applies it, so that a replay goes on, but answers -32020 and names the next block. Once it has heard from a peer it confirms it.

The same holds for a node that is behind, where a date before the highest header decides. No hash tells the two blocks apart until the replay reaches the known header, so only its last two blocks are confirmed at once.
This was first built for every node. That broke 13 tests and the reproducer of [an earlier bug](half-healed-node.md), which rely on confirmation in order, and it was taken out.

It now holds for a node that names peers, since a peer can settle the matter. One that names none still confirms by the date: a validator that waits for each confirmation before it sends the next block would wait there for ever.
Such a node also confirms any block on an old disk.

## Cost

A node whose peers are all down confirms no replayed block without `--go-on-from`, or until the replay reaches a known header. Whoever replays must go on with the block that the answer names.

## Test

`a_block_from_before_the_start_is_confirmed_only_once_the_node_has_heard_from_a_peer` in `crates/sync/tests/traps/votes.rs`. Two tests there expected success for such a block, and now expect the new answer.
Also `a_node_that_is_behind_and_has_peers_to_ask_confirms_no_block_until_hashes_link_it`.
