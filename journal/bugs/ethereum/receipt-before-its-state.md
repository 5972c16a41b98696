# A receipt came before its state

A tester of clients showed it in plain use, with viem (8 of 8) and ethers (7 of 8). 0.2.0 has it too, and its manual allowed it.

**How it showed.** A client waited for the receipt of a deployment, and its next call found no contract.

**Cause.** The receipt was the root source's, which is up to a poll ahead of the node.

**Fix.** The node answers as of its own newest block: a later transaction is pending, and has no receipt.
A tester of that fix was given a block by its hash, and then no receipt for its transactions. So the call first waits for a block that is about to come, for the 2 s that any read does.
`a_receipt_waits_for_its_block_if_that_has_been_given` shows that.

**Cost.** A receipt comes up to a poll later. A pending transaction keeps the `gasPrice` that it was mined at.

**Test.** `a_transaction_is_pending_until_the_node_has_reached_its_block`. [An earlier test](block-of-a-receipt-is-null.md) demanded the early receipt, and has lost that assertion.
