# Proving a root source's answers

This replaces the probes of [A root source is many machines](many-backends.md). [The manual](../docs/reference/proved-answers.md#what-is-proved) has the rules as they are.

## The problem

A node trusted its source for roots, and believed it for all else too. Three wrong answers were run against real go-ethereum at 0.3.0:

- A source with true headers and a hole in its index of logs gave 8 of 10 logs, and the node passed that on with no error.
- An altered receipt reached the client, with status 0 for a transaction that had succeeded.
- A balancer gave lookups to a backend that was 30 blocks late. The node said `null` for a transaction that had been mined 25 blocks before.

The node had 1,841 lines of probes, witnesses and lag tracking against such backends. Each asked a second question to learn who had answered the first.
That cannot work, since the second question may reach another machine.

## Options

| option | verdict |
|---|---|
| More probes | Rejected. Every earlier probe left a case in which a balancer splits the batch. |
| One WebSocket, taken for one backend | Not built. Some providers balance single messages, and it does nothing against a faulty backend. |
| Bodies and receipts over devp2p | Not built. It would save quota and reach deeper, and it closes no further wrong answer. |
| Hash everything against the headers, and refuse the rest | Chosen. |

## Choices within that

- **A block with only its transactions' hashes is proved too.** The root covers whole transactions, so the list of hashes in the stored JSON proves nothing, and neither do its `size` and `withdrawals`.
  So `eth_getBlockByNumber("latest")` costs one call for each block, and fails while the source is down. A pinned backup needs its saved transactions for it.
- **A lookup asks for the transaction, also when the client wants the receipt.** One answer then has both the block's number and the signed bytes that a `null` needs.
- **A search proves receipts first, and bodies only where a log matches.** The receipts' root needs no transaction.
- **Under `--trust-root-source`, a root that does not match is still an error.** Only what cannot be encoded is passed on. An old block's hash is taken on trust, and its body and receipts are then proved against that hash.
- **The source's `blobGasPrice` can only contradict ours.** No root covers it, and a chain may have another least price. A difference counts as another encoding.
- **A pending nonce below the transactions that the node has seen is asked for three times, and then given.** The pool may really have dropped one, and a higher nonce would leave the next transaction waiting for ever.
- **The quota.** No node can learn a daily quota before it is spent, so the operator states a rate. A limit by the second or minute shows itself as HTTP 429, and the node then halves the clients' rate.
- **Kept:** the part of `batch.rs` that asks several reads at once if a batch would be late. A proof takes more round trips than a probe did, so a far source needs it more.
- **Not added:** `eth_newFilter` and `eth_blobBaseFee`. Neither came for free, and ethers and viem watch events without them.

## What went wrong on the way

- alloy takes a transaction's hash from the JSON. The node encodes each transaction, and hashes that.
- A header's encoding has no field names. JSON that gives `parentBeaconBlockRoot` under the name `requestsHash` has the same hash, so a header counts only if its encoding decodes to the same fields.
- The first search fetched bodies one by one: 7.6 s for 100 blocks at 50 ms. Four at a time took 4.7 s.
- A subscriber was dropped after two HTTP 429, since the follower's turn after a pause counted as its third failure. A pause is no longer a failure.
- A batch lost one answer of 100. Its call met a pause, and the pause had ended when the batch asked whether to wait. The error now says that it was a pause.
- We guessed that only privately sent transactions would need the flag. `cast send` through an anvil fork needs it too: anvil asks upstream for a receipt that only anvil can know of.

## What it costs

go-ethereum 1.17.12 behind a proxy in Python, on four cores of a machine with a load of 70 to 100. The times are therefore rough, and the counts are exact.
The node had just joined, so it lacked the headers. Receipts are from five blocks of about 265 transactions, 135 blocks back. The search covers 100 blocks of 13 transactions, each with a match. Every answer equalled go-ethereum's.

| | calls, 0.3.0 | calls, now | ms, 0.3.0 | ms, now | ms with 50 ms a call, 0.3.0 | ms with 50 ms a call, now |
|---|--:|--:|--:|--:|--:|--:|
| the first receipt of a block | 2 | 4 | 5 to 14 | 47 to 119 | 112 to 126 | 260 to 344 |
| another receipt of that block | 2 | 0 | 4 to 18 | 1 to 5 | 108 to 120 | 2 to 13 |
| logs of 100 blocks | 2 | 298 | 30 | 1,341 | 169 | 4,730 |
| the same search again | 2 | 0 | 24 | 8 | 148 | 10 |

With 16 small blocks asked for together, a search of 100 blocks at 50 ms a call took 1.85 to 1.95 s and 299 calls in three runs. That was against a stand-in with one transaction in each block, on a loaded machine; 0.3.0 took 0.12 s there.

A receipt takes 3 calls if the node holds the header. An indexer that catches up pays the most: up to three calls for each block, where two did for 10,000 blocks.

The aim was fewer lines, and it was missed. `source_client/` (1,841 lines) went, and `gateway/answers/` came, at about 2,050. With the node's side, this change added about 550 lines.

## What is left

- A chain whose headers hash, but whose blooms leave logs out, would get too few logs. No chain that follows Ethereum's consensus rules has such blooms.
- The pool's word stays advice: a backend that lacks a pending transaction gives `null` for it, and a nonce that does not count it.
- A restart forgets the transactions that were sent. A replaced one is then an error, and a pending nonce that counts one is an error until a lookup or `txpool_contentFrom` shows it.

## Tests that changed

`gateway/tests/answers/` is new, and has 23 seeded tests. Its backends are late, ahead, forked, on another chain, empty, refusing, or spoil any one part of any answer. With the receipts' root unchecked 5 of them fail, with the
transactions' root unchecked 4, and with the nonce off by one 4. `source_faults/proved.rs` runs real nodes under default settings, and `interop/senders_test.go` real clients.

| test | change, and why |
|---|---|
| all of `source_faults/` with made-up hashes, and the stories of `testing/outside` that have a source | They run with `--trust-root-source`, since such blocks cannot be hashed. The judges are unchanged. |
| `backends.rs` | Replaced by `never_wrong.rs`, and by the test of a node and its pin in `proved.rs`. The test of a low gas price moved to `forwarding.rs`. |
| `logs.rs` (14 tests), `far_behind.rs` (5), three tests of batches of probes in `batches.rs`, and `a_backend_that_is_far_behind_…` | Deleted with witnesses, probes and lag. `never_wrong.rs`, `limits.rs`, the gateway's `transactions.rs` and `proved.rs` have their promises: abandoned blocks, logs that are left out, blooms, crowded blocks, used nonces, and fields in any case of letters. |
| the `known_issue_` tests of a late backend's denial, another chain's old block, a crowded block's logs and the quota; another chain's pending nonce | Ordinary tests in `proved.rs`. The one of the quota states a rate. |
| `a_receipt_waits_for_its_block_if_that_has_been_given` | Deleted. A block after the node's head is no longer given. |
| `each_receipt_of_a_batch_takes_one_round_trip`, and the two tests of a rate limit | They count calls for receipts, and fault single calls, since the node sends no batches. |
| `nor_from_one_that_changes_within_a_split_batch_…` | Merged into the test before it. The chain id is now checked for fees, nonces and sends. A fork that has our block has our receipts too. |
| `nothing_is_passed_on_from_a_source_on_another_chain_…` | It expects an error at once, and the words "on chain 8" once the follower has seen that. |
| `a_pinned_state_passes_on_nothing_from_a_source_that_has_left_…` | It no longer expects the parent block to be refused, since that is fetched by its hash. |
| `a_pinned_state_gives_nothing_of_the_blocks_after_its_own` | `finalized` is the pin's own block, since a tag holds for its block's ancestors. |
| `a_sender_hears_of_a_transaction_that_is_mined_at_once_…`, `listeners_test.go` | They fault the method that the node now calls. |
| `lookups_test.go`, `passed_on_test.go` | An unknown hash is an error that names the flag, and `null` at a node with the flag. |
| `TestCastSendsThroughAFork…` | Its pin has the flag. |
| `TestABackupOfAnUnknownChain…` | A pin without a source now reads an old hash from its state, and the test expects that hash. The error for a state that records none is in `proved.rs`. |

Nine older reproducers could not be staged as they were, and showed nothing in adapted copies. Five have a stand-in for Sepolia, which got real roots and no longer gives a block 0 of its own
(`logs_of_an_abandoned_block`, `subscriber_loses_logs_unnoticed`, `ethers_gets_no_events`, `blob_fee_is_guessed`, `field_in_another_case_is_dropped`). `logs_of_the_abandoned_branch` mines one more block, and sends receipts to its late backend.
`pinned-denies-transactions`, `filter-skips-heads` and the other `ethers_gets_no_events` have invented blocks or logs, and got real hashes too, so all nine run under default settings.
Seven of the copies show their bug on 0.2.0. No release has the bugs of `pinned-denies-transactions` and `filter-skips-heads`, so nothing shows that those two copies are fair.

## Found by a tester on the real programs

The test lasted about five minutes. With two lying sources, four reorganisations and a kill, 116 answers were right, 56 were errors, and two were wrong. Both wrong answers were of `eth_feeHistory`: an altered blob fee, and a shortened range.
The cause was that the node judged the source's answer and then passed it on, so each field that the judge did not name got through. The node now builds this answer too.

| question | chosen | not chosen |
|---|---|---|
| Tips | From proved receipts: two calls for each block, kept for all clients. cast asks for ten blocks. | Advice, which costs nothing. But they are facts about mined blocks, and a client cannot tell which field of one answer to doubt. |
| The next block's fees | By Ethereum's rules, and one call lets the source contradict them. | The rules alone: the OP Stack and BNB Smart Chain have headers that hash, and other rules. The source's word: that was the bug. |
| The next source | The whole proof is run again with each other source, and finds in the cache what the first gave. | Changing the source inside `retry`: retries nest, and a fallback for one source's missing method would reach only the last. |
| A pending nonce from the next source | Never: that pool may lack what was sent, and a lower nonce replaces a transaction. | |
| An orphaned transaction | The index of proved transactions names the block, whose cached body has the signed bytes. That covers those that a client saw in a block or a log. | Noting each transaction that is looked up. |
| Blocks asked for together | Up to 16, within 120 million gas, which bounds the size of the answers. | 16 of any size: an answer may have 17 MiB. |

Going through every other method found two more ways for the source's word to reach a client. The hash of a sent transaction of an unknown type was not checked, and a pinned backup gave fees that 0.3.0 had saved unproved.
These changes, with those to heads and forks, added about 470 lines.
A pinned backup also forgot the tags that its node had given. It links a saved tag like a source's answer, since the backup's block may be of a branch that the chain has left.
