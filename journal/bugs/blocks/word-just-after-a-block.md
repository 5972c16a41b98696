# `go-on` just after a block ended at the next answer

Fixed. Found by a developer, who reran a tester's script for `go-on` before planned work on a loaded machine.

**How it showed.** The operator ran `go-on` just after a block, and then stopped the other node. The chain stopped, in 2 of 8 runs.

**Cause.** The word ends when a witness comes back. A witness counted as absent if its last answer had not vouched, and one that is asked just after a block may not have that block yet.

**Fix.** A witness counts as present if it has vouched at any time since it connected or last missed a deadline.

**Cost.** A witness that has fallen far behind on a live connection no longer ends the word when it catches up.

**Test.** `the_operators_word_outlasts_a_witness_that_was_one_block_behind_when_the_word_was_given` in `crates/sync/tests/traps/votes/operator.rs`.
