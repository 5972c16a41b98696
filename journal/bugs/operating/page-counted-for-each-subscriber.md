# One block disconnected half of 600 subscribers

Fixed.

**How it showed.** A tester of clients changed 2,000 accounts in one block. Over 280 of 600 `stateChanges` subscribers were closed, though the node took 32 MiB.

**Cause.** The page of 594 kB is in memory once, but counted against the budget of 128 MiB for each subscriber.

**Fix.** The table of connections knows a message by its place in memory, and counts it once. When it must close a connection, each has its share.

**Cost.** None.

**Test.** `a_page_of_changes_that_many_subscribers_wait_for_costs_none_its_connection` in `crates/node/tests/http/limits.rs`.
