# Four calls answered where they should have failed, or gave a default

Fixed.

**How it showed.**

- A source's `{"error": "rate limited"}`, or a reply with no result, was passed on as `null`: "not mined".
- `eth_getBlockByHash(null)` gave the latest block, and `{"blockHash": "0x02"}` was read as a number.
- A pinned block listed a transaction, and the same server gave `null` for it and for its receipt, and an empty list of whole transactions.
- With a base fee of `null`, `eth_feeHistory` said that its oldest block was 0, and empty.

**Cause.** Each took what it could not read for the default: a missing result for `null`, one parser for hashes and numbers, and one unreadable
field for a block of zeros.

**Fix.** A reply needs a result and no error, and a receipt or block must be an object or `null`. Hashes and numbers are parsed apart. A pinned
state gives error -32001 for a transaction that its block lists. The fee fields are read one by one, and one that is malformed is an error.

An error for the whole transactions would have stopped Hardhat from forking any pinned block that has some. So `backup` asks the running
node for them and saves them, with a checksum. Only a backup without them gives the error. A pinned state still cannot tell a
transaction of an earlier block from one that does not exist, like a go-ethereum beyond its index, and gives `null` for both.

**Cost.** A backup under a root source makes one call to its node, and may have one more file. Hardhat cannot fork one that was made
while the node or its source was down, if its block has transactions.

**Test.** `a_refusal_of_any_shape_is_never_passed_on_as_not_mined`, `a_pinned_block_does_not_deny_a_transaction_that_it_lists`,
`a_backup_of_a_running_node_has_its_whole_transactions_unless_they_rot` and
`a_base_fee_of_null_is_zero_and_leaves_the_other_fields_as_they_are` in `crates/node/tests/cli/source_faults/`. `a_malformed_call_is_told_what_is_wrong` in `crates/node/tests/http/`.
