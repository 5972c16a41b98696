# Under a root source one skipped block dropped every held root

Fixed.

**How it showed.** A node held blocks 1 to 10, and the head moved to 15 with no reorganisation. It then held only 15. A server that often
skipped a block held one root at a time, so a joiner 700 ms from it had no complete root after 150 s. go-ethereum's syncer was never served.

**Cause.** The store kept older roots only if the new header's parent was the last one held. And a peer announces only its roots since the
last gap, so a joiner took its pivot for lost even where it was not.

**Fix.** The store drops only the roots that the new header contradicts. Each read already checks that its block leads to the head, and
peers name the root that they want. A joiner remembers the runs that a peer announced before a gap, until the peer refuses one or drops
a later root (`peers/earlier_roots.rs`). Announcing the whole span would have drawn requests for the roots that were skipped.
The same join has a complete root after 14 s (one run).

**Cost.** Roots of an abandoned branch can stay in memory until they leave the window. A peer that skips a block and drops its roots
too is asked once for one that it no longer has. No format changes.

**Test.** `roots_from_before_a_skipped_block_are_read_and_a_filter_gives_them` in `crates/node/tests/cli/source_faults/`, and
`a_join_from_a_peer_that_keeps_skipping_roots_keeps_its_pivot` in `crates/sync/tests/traps/pivots.rs`. The store's test that no root of an
abandoned branch stays held asked for the bug, since the store cannot tell a jump from a reorganisation. It now has what the store can tell, and
`no_block_of_an_abandoned_branch_is_read_wherever_the_new_head_is` has all four of its cases for reads.
