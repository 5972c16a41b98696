# Reads came from an abandoned branch while the new one's parents were fetched

Fixed.

**How it showed.** A root source reorganised, and took 4 s to give each parent of its new head. The node answered from the old branch for 12 s more.

**Cause.** The engine was told of a head only after the source had given its chain id and all the blocks between.

**Fix.** A head that is not the child of the last one stops all reads at once, before any further call. They go on when the engine has taken in
the whole branch, or when the head turns out to be another chain's. Telling the engine of the head first would have been simpler, but it would
forget its headers, and the pivot with them, whenever two blocks came within one poll.

**Cost.** Availability. When the head skips a block, reads get "syncing" for one more round trip to the source, also if there was no
reorganisation. If the source fails just then, they stay stopped until it answers again. With a block a second, a source that answers in 0.8 s
and go-ethereum 50 ms away, a node was synced in 67% of 600 samples, against 76% before. With a source of 0.2 s, in all of them both ways (one run each).

**Test.** `nothing_is_read_while_a_head_that_may_be_of_another_branch_is_being_linked` in `crates/node/tests/cli/source_faults/`.
