# A subscriber in a first join lost the logs of a new branch

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** A joiner had heard of block 6. The chain replaced 5 and 6, and the join ended at the new 6. The subscriber never got the logs of the new 5, and stayed connected: 3 of 3 runs.

**Cause.** [The start of such a subscription](logs-while-syncing.md) was dropped unless its number was below the first head's. That was meant for a join that ends at an ancestor.

**Fix.** The two are linked by their hashes, like any two heads. Only if the chain gains no block between them is the first head given alone.

**Test.** `a_subscriber_in_a_first_join_gets_the_logs_of_a_branch_that_replaces_the_first_head`, which fails without the fix.
