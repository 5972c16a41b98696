# A block from another network file passed for an equivocation

Fixed in 0.5.0. A tester of the operator's tools found it, and so did a tester who staged old cases again.

**How it showed.** A node had a block of a chain that a restart had given up, or of a stranger's file. Under the right file it said that the validators had equivocated, and raised the alert. Nobody had signed twice.

**Cause.** Any anchor made a proof unless the file contradicted it. Of those two anchors the file knows nothing.

**Fix.** Only an anchor that the file vouches for makes a proof. With any other the node says `unlinked`.

**Cost.** A node with a block of a true second chain, under a file of a later epoch, says `unlinked` and not `equivocation`. The way out is the same.

**Test.** `a_restart_file_gives_up_no_block_that_was_made_after_the_restart_and_accuses_nobody`, in `crates/sync/tests/traps/network_files.rs`.
