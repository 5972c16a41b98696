# A slow root source kept a join from ending

Fixed.

**How it showed.** With a block a second, a source that answered in 0.8 s and a peer 600 ms away, there was no complete root after 150 s.

**Cause.** Each head cost four calls in a row, so the next was several blocks on. Those were fetched one by one for a root interval at most.
When that was not enough, the engine forgot every header, and its pivot.

**Fix.** Linking has no deadline, and goes back as far as the window. Skipped blocks are asked for sixteen at a time, beside the chain id.
The eth Status is kept current by a thread of its own. The same join has a complete root after 14 s (one run).

**Cost.** Up to 17 calls to the source at once.

**Test.** `skipped_blocks_are_linked_however_long_that_takes_and_are_asked_for_together` and
`a_source_that_is_slow_to_give_its_forks_delays_no_head` in `crates/node/tests/cli/source_faults/`.
