# After `--give-up-block` a node healed, and refused reads

Fixed in 0.5.0. A tester who staged old cases again found it.

**How it showed.** The node followed the right chain, and said `equivocation` until both headers of its old proof were stale.

**Cause.** The proof was also saved as a conflict of two fresh headers, and only the proof was forgotten.

**Fix.** Both go together.

**Cost.** None.

**Test.** `a_node_that_gives_up_its_block_reads_at_once_although_both_headers_of_its_proof_are_fresh`, in `crates/sync/tests/traps/giving_up.rs`.
