# Reads at an old block timed out, and kept other clients and a validator waiting

Fixed.

**How it showed.** A tester of clients changed 1,000 of a contract's 5,000 slots in each block. One client's 16 proofs at a block 120 back then made another's read, and a submitted block, wait 9 to 16 s.
With 2,000, a call that sums the slots timed out there on an idle node.

**Cause.** Each read of one slot sorted all later changes to its whole page. A proof took its slots in the client's order, and so undid a page for each. One client could have all threads that read,
and blocks were submitted on those too.

**Fix.** A read of one leaf picks out only that leaf's changes. A proof goes through its slots in the order of their keys. Every pool leaves half of its threads to other clients, and submissions have their own.
Keeping undone pages for the length of a call was not chosen: it needs a bound on memory, and does nothing for a contract with more pages than fit.

**Cost.** One client has 8 reads on the disk at once, and had 16. A read at an old root still passes over its page's later changes. A validator that shares its address with a busy client still shares that client's turns.

**Test.** `slow_reads_of_one_client_hold_up_no_other_and_those_of_many_hold_up_no_block` in `crates/node/tests/http/limits.rs`, and `a_read_of_one_leaf_keeps_only_its_own_changes` in `crates/store/src/pages/scan/find.rs`.
