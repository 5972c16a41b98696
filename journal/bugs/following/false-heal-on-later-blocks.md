# One peer can make a node stale if its blocks are five roots late

Fixed since: [a heal that stalls is undone](../../one-rule-for-healing.md), and the test has lost its prefix. It was what remained of [a fixed bug](false-heal-makes-a-node-stale.md). With blocks that are four roots late it is fixed.

## How it showed

In a test. All honest peers of a node are four roots late, and it is synced. One more peer claims the head, answers two requests of a heal, and falls silent or disconnects.
The node said `syncing` for 80 ms at each such try. It still goes stale if the blocks are five roots late. No answer is wrong.

## Cause

Once that heal has written, the store is complete again only when the late blocks reach its pivot. That doubles the lag, and a root is fresh for only eight intervals.

## Fix

A try to get ahead of late blocks now [goes at most three roots](slow-blocks-pass-for-a-jam.md). With blocks two, three or four roots late the node then stayed synced in all of 126 runs.
In those the peer claimed its newest 1, 2 or 50 roots, and fell silent after 1 to 40 answers. Before, 15 of the 42 runs with four roots went stale.

A node that is more than four roots behind gives up on its blocks, and heals to the newest root as any node does. That is unchanged. Short steps would not save it: from five roots behind they could be only two roots long,
and from seven there is no room for one. Nor can it wait, since the four intervals that it has left are meant for that heal. A fix would need a heal that can be taken back while the node goes on answering. That was not built.

## Cost

A node four roots behind does not try a peer that holds only the newest root. It stays synced on its late blocks.

## Test

In `crates/sync/tests/traps/live_chain/`: `a_false_heal_does_not_make_a_node_stale_whose_blocks_are_four_roots_late`, and `known_issue_a_false_heal_does_not_make_a_node_stale_whose_blocks_are_five_roots_late`, which is expected to fail.
