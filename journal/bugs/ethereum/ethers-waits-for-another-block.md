# ethers waited for one block more than a transaction needed

Fixed for a transaction that is sent through the node and mined at once. Open otherwise. Found by a tester of clients. It came from an earlier fix, which had a receipt wait for its block.

**How it showed.** `waitForTransaction` did not return on a chain that mines on demand, in 4 runs of 5.

**Cause.** ethers reads the block number, then the receipt, and then starts to watch for blocks. The block came while the node held the receipt back, so ethers counted no confirmation and saw no new block.

**Fix.** The wait was there so that the node does not deny a transaction of a block that it has given by hash. A receipt now waits only then, or if the node has heard of the block. Otherwise it is `null` at once, which is true of the node's newest block.

**The first version** also said `null` if the block had come while the source was being asked, and let no transaction wait. A tester of the fix saw `tx.wait()` hang for that in 9 tries of 32.
If the block comes between ethers' two calls, `waitForTransaction` waits for the next whatever the answer is. A far source makes that likelier, and so does a `getTransaction` in the same batch, which waits for the block.
Without that wait, `tx.wait()` missed a block that came just after a `null`, so it stays.

**The second fix.** ethers keeps each answer for 250 ms, and begins to watch at whatever number it reads next. Against go-ethereum the block is there when the send returns. Here it came a poll later, among ethers' calls.
So after a send the node asks for the receipt. If there is one, it answers only once it has that block, and once the number that ethers read beside the send has lapsed.

These are the waits that hung, of 15 by `waitForTransaction` and 15 by `tx.wait()`, with real ethers and a go-ethereum that mines at each send. The root interval is 1 s.

| round trip to the source | before | waiting for the block | and for the 250 ms | go-ethereum alone |
|---|---|---|---|---|
| none | 1, 0 | 0, 0 | 0, 0 | 0, 0 |
| 30 ms | 1, 8 | 9, 0 | 0, 0 | |
| 60 ms | 6, 1 | 4, 0 | 0, 0 | |
| 100 ms | 10, 0 | 0, 0 | 0, 0 | 15, 0 |
| 150 ms | 14, 0 | 0, 0 | 0, 0 | 15, 0 |
| 300 ms | 14, 0 | 0, 0 | 0, 0 | 0, 0 |

**What is left.** The block can still come between ethers' calls if the transaction was sent elsewhere, is mined later, or takes the node over 2 s. The last column shows that the race is ethers' own. To hide it, the node would have to give an old number as `latest`.

**Cost.** A request that sends transactions takes one more call and round trip, and 0.25 to 2 s if its last is mined at once. A client that has a block from another node can get `null` for its receipts until this one has it too.

**Test.** `a_client_that_polls_for_a_receipt_is_answered_before_its_block_comes`, which fails without the fix, and `a_receipt_is_given_if_its_block_comes_while_the_source_is_being_asked`.
`a_sender_hears_of_a_transaction_that_is_mined_at_once_when_the_node_has_its_block` fails without the second. `known_issue_ethers_misses_a_block_that_comes_between_its_first_calls` shows the rest.
