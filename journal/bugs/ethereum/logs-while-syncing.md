# A subscriber that came while the node was syncing lost logs

Fixed. A tester of the connectors to Ethereum found it.

**How it showed.** A client subscribed to `logs` just after a restart. The logs of the blocks until the node had healed never came, 24 of 32, and the connection stayed open.

**Cause.** Logs are sent for the blocks between two heads. A subscription that was made while syncing had no first head, so it got only the logs of the block that the heal ended at.

**Fix.** It starts at the newest block that the node has had, stale or not. In a first join it starts at the first header that the node heard of.

**Cost.** If that is over 128 blocks before the first readable head, the connection is closed then, as at any such gap.

**Test.** `a_subscriber_that_comes_before_the_node_is_synced_gets_the_logs_of_the_blocks_that_it_skips` in `crates/node/tests/cli/source_faults/streams.rs`.
