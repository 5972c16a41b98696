# A late backend made the node deny a transaction of its own newest block

Fixed by [Proving a root source's answers](../../proved-answers.md), which replaces the probes below. Found by a tester of the connectors to Ethereum.

## How it showed

The node gave a receipt. Its source fell two blocks back, and the same call then gave `null`, which a wallet takes for "not mined".

## Cause

The answer was not compared with our blocks, which list their transactions.

## Fix

`null` and "pending" are errors if one of the last 128 known blocks lists the transaction. A node that has just joined, and a pinned backup, fetch 16 blocks for that. A mined one must name a block of our chain.

That left a backend that is further behind, since `null` names no block. So any other question now goes [in one batch with a probe](../../many-backends.md#a-probe-in-the-same-batch), which shows that its backend has our newest block.

A balancer that splits batches or refuses them has no request that ties two answers to one backend. Testers of the fixes showed that. These close most of it:

| answer | what now shows it to be true |
|---|---|
| "pending" | Its sender's nonce in our own state is not above its own. That holds for blocks of any age. |
| `null` for a receipt | The same, by what the pool shows of the transaction, or by its bytes if it was sent through the node. From then on our headers carry that forward, also once another transaction has replaced it. |
| no logs, in a range whose last headers we lack | The search goes on to a log after the range, and must show that. Before, the node searched backwards for the range's last log, and a late backend's `[]` misled that too. |
| any other that names no block | It is followed by a check of the head and the chain id, in requests of their own. That sees a failover within a split batch, and a fork that has our block. |

Those others are errors while the polls for the head show a backend that would give them wrongly, and also show that probes do not notice it (`lag.rs`).

## What no question can settle

Take a hash that no pool has, and a balancer that gives the calls about it to a late backend, and all others to a sound one. If the transaction is in a block that the late one lacks, each reply is byte for byte
what a sound source gives for a hash that was never mined. No standard method both looks a transaction up and names a block, and the hash does not give the sender.
Only the lists of all blocks differ, which on mainnet are billions of hashes. So a node that ever says `null` can be wrong there, and one that never does breaks each client that polls for a transaction sent elsewhere.

The same holds for a block's hash. For logs it holds if no later log is in reach, or the source refuses the wider search: the headers would settle that, at up to 10,000 calls for one search.
What is left thus needs a backend that no poll has met in the last minute. That is so in the first polls after it appears or the node starts, at a balancer that routes by method, and for a pinned backup, which does not poll.

| option | why not |
|---|---|
| Put the second probe and the chain id into the batch | A splitter need not keep their order, and a source that limits a batch's size would count as one that takes none. |
| Test for split batches by extra requests | They shift a round robin, so that every poll can fall on the late backend. The polls themselves carry the probe. |
| Ask again after each `null` | It triples the cost of polling, and leaves an eighth of the denials wrong if half of the backends are late. |
| Take the node's newest log for every witness | Each page of an indexer's backfill would search up to the head. It is used only if the 128 blocks after the range show none. |

## Cost

A node that is not synced refuses both calls. A mined transaction takes two calls in one round trip, or one if a known block lists it. A `null`, and an old block's hash, take two more calls and one more round trip,
and a fee three and two. Under a limit of 18 calls a second, a batch of 100 unmined receipts took 16 s, and now gets 90 answers and 10 errors. An old range that ends quietly takes up to six more searches, or eight if the source refuses the wider one.
Beside a backend that is over 16 blocks behind, and for a minute after, a balancer that splits or refuses batches gives errors for unknown hashes and for ranges without a witness, unless the node's headers reach back to that backend.

## Test

In `crates/node/tests/cli/source_faults/`: `each_answer_of_a_node_is_right_or_an_error_whichever_backend_gives_it`, and the same for a pinned backup. `a_backend_that_is_far_behind_denies_no_transaction_block_or_log_of_any_age` fails without the probe.
Three tests of `far_behind.rs` and `nor_from_one_that_changes_within_a_split_batch_or_is_a_fork_that_has_our_block` fail without the rest. What is left is bounded by `known_issue_a_late_backend_that_gets_neither_probes_nor_polls_denies_an_old_transaction`.
