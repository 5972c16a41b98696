# A joiner did not go on to a restarted chain that stood still

Fixed in 0.5.0. A tester of the chain found it.

**How it showed.** A joiner had applied blocks that a restart gave up. It said `not_served` beside a synced peer until the next block.

**Cause.** Its pivot could go below those blocks only for a head that was dated after the joiner's start.

**Fix.** A head with a later epoch and a lower number also shows that those blocks are given up.

**Cost.** None.

**Test.** `a_download_goes_on_to_a_restarted_chain_that_stands_still_below_the_blocks_that_it_applied`, in `crates/sync/tests/traps/network_files.rs`.
