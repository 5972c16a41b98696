# A late backend made the node deny a transaction of its own newest block

Fixed for the blocks whose headers the node has, and for all blocks if the source gives a batch to one backend. Found by a tester of the connectors to Ethereum.

## How it showed

The node gave a receipt. Its source fell two blocks back, and the same call then gave `null`, which a wallet takes for "not mined".

## Cause

The answer was not compared with our blocks, which list their transactions.

## Fix

`null` and "pending" are errors if one of the last 128 known blocks lists the transaction. A node that has just joined, and a pinned backup, fetch 16 blocks for that. A mined one must name a block of our chain.

That left a backend that is further behind, since `null` names no block. So any other question now goes [in one batch with a probe](../../many-backends.md#a-probe-in-the-same-batch), which shows that its backend has our newest block.

A balancer that splits batches or refuses them has no request that ties two answers to one backend. Its late backend's `null` is then byte for byte a sound one's, and only refusing every `null` would avoid it.
One probe also sees less than the old checks in two cases: a failover in the middle of a split batch, and a fork under another chain id that has our very block.

## Cost

A node that is not synced refuses both calls. Each takes two calls to the source in one round trip, or one call if a known block lists the transaction.

## Test

`each_answer_of_a_node_is_right_or_an_error_whichever_backend_gives_it`, and the same for a pinned backup, in `crates/node/tests/cli/source_faults/backends.rs`. `a_backend_that_is_far_behind_denies_no_transaction_block_or_log_of_any_age` fails without the probe. What is left is bounded by `known_issue_behind_a_balancer_that_splits_batches_a_late_backend_denies_an_old_transaction`.
