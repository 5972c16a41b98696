# ethers waited for one block more than a transaction needed

Fixed. Found by a tester of clients. It came from an earlier fix, which had a receipt wait for its block.

**How it showed.** `waitForTransaction` did not return on a chain that mines on demand, in 4 runs of 5.

**Cause.** ethers reads the block number, then the receipt, and then starts to watch for blocks. The block came while the node held the receipt back, so ethers counted no confirmation and saw no new block.

**Fix.** The wait was there so that the node does not deny a transaction of a block that it has given by hash. It now waits only then, and otherwise says `null` at once, which is true of its newest block.

**Cost.** A client that has a block from another node can get `null` for its receipts until this one has it too.

**Test.** `a_client_that_polls_for_a_receipt_is_answered_before_its_block_comes`, which fails without the fix.
