# One peer can make a node stale for a moment if its blocks are four roots late

Open. It is what remains of [a fixed bug](bug-false-heal-makes-a-node-stale.md).

## How it showed

In a test. All honest peers of a node are four roots late, and it is synced. One more peer claims the head, answers two requests of a heal, and falls silent.
The node says `syncing` for 80 ms at each such try, and tries are over a minute apart. No answer is wrong.

The same happens if that peer disconnects, as an honest one may. That case came with the fix, which keeps the pivot though its only server has gone.

## Cause

Once that heal has written, the store is complete again only when the late blocks reach its pivot. That doubles the lag, and a root is fresh for only eight intervals.

## Fix

None. Without such heals, [late blocks hold a node back](bug-late-blocks-hold-a-node-back.md).

## Cost

None.

## Test

`known_issue_a_false_heal_does_not_make_a_node_stale_whose_blocks_are_four_roots_late` in `crates/sync/tests/traps/live_chain.rs`, which is expected to fail.
