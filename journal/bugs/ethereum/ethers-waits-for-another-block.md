# ethers waited for one block more than a transaction needed

Fixed, unless the block comes during the call. Found by a tester of clients. It came from an earlier fix, which had a receipt wait for its block.

**How it showed.** `waitForTransaction` did not return on a chain that mines on demand, in 4 runs of 5.

**Cause.** ethers reads the block number, then the receipt, and then starts to watch for blocks. The block came while the node held the receipt back, so ethers counted no confirmation and saw no new block.

**Fix.** The wait was there so that the node does not deny a transaction of a block that it has given by hash. A receipt now waits only then, or if the node has heard of the block. Otherwise it is `null` at once, which is true of the node's newest block.

**The first version** also said `null` if the block had come while the source was being asked, and let no transaction wait. A tester of the fix saw `tx.wait()` hang for that in 9 tries of 32.
If the block comes between ethers' two calls, `waitForTransaction` waits for the next whatever the answer is. A far source makes that likelier, and so does a `getTransaction` in the same batch, which waits for the block.
Without that wait, `tx.wait()` missed a block that came just after a `null`, so it stays.

**Cost.** A client that has a block from another node can get `null` for its receipts until this one has it too.

**Test.** `a_client_that_polls_for_a_receipt_is_answered_before_its_block_comes`, which fails without the fix, and `a_receipt_is_given_if_its_block_comes_while_the_source_is_being_asked`.
