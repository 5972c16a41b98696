# A pinned state gave what came after its block

Fixed.

**How it showed.** A tester asked a pin with a root source for later blocks, and got them. Blocks by hash were closed when all answers came to be judged against the node's headers. Transactions and receipts of later blocks were still given.

**Cause.** A node gives the receipt of a block that it is about to reach, and a pin shared that code.

**Fix.** A pin's chain ends at its block, so such a transaction is `null`, and a fork can mine it itself.

**Cost.** None.

**Test.** `a_pinned_state_gives_nothing_of_the_blocks_after_its_own` in `crates/node/tests/cli/source_faults/pinned.rs`.
