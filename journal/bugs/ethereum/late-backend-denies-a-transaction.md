# A late backend made the node deny a transaction of its own newest block

Fixed for the blocks whose headers the node has. Found by a tester of the connectors to Ethereum.

## How it showed

The node gave a receipt. Its source fell two blocks back, and the same call then gave `null`, which a wallet takes for "not mined".

## Cause

The answer was not compared with our blocks, which list their transactions.

## Fix

`null` and "pending" are errors if one of the last 128 known blocks lists the transaction. A node that has just joined, and a pinned backup, fetch 16 blocks for that. A mined one must name a block of our chain. The source must also have our newest block, before and after.

That leaves a balancer with a backend that is further behind. `null` names no block, and no call can add a witness to it. Fetching more blocks only moves the bound.

## Cost

A node that is not synced refuses both calls. Each takes five calls to the source, where it took three, in as many round trips as before.

## Test

`each_answer_of_a_node_is_right_or_an_error_whichever_backend_gives_it`, and the same for a pinned backup, in `crates/node/tests/cli/source_faults/backends.rs`. What is left is bounded by `known_issue_a_backend_that_is_far_behind_denies_a_transaction_from_before_the_nodes_headers`.
