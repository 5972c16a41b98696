# A head that was ahead of the clock let a late backend take the node back

Overturned: [a head is now left only for a newer one](../../following-heads.md), which closes the rest.

Fixed, unless the node starts with only such blocks. Found by a tester of clients and connectors.

**How it showed.** A burst of blocks ran ahead of the clock. One poll then reached a late backend, and the node went from block 50 back to an abandoned block 4, below `finalized`: 148 of 153 reads.

**Cause.** No real block is dated after a stray head from the future, so the node followed any head at all in its place.

**Fix.** Only the dates of such blocks are left out. A head must still be no ancestor, not abandoned, and no older than the last one that was not from the future.

**The first version** looked for that among the headers in its window, and a tester of the fix filled the window. Its date now outlasts it, but not a restart: a node that starts with only future blocks has none to compare with.

**Cost.** After a stray head that is linked to nothing, the old head counts as abandoned, so the node waits for the next block.

**Test.** `a_head_from_the_future_lets_no_late_backend_take_the_node_back` and the one after it, which fail without the fix. `known_issue_a_node_that_starts_with_only_future_blocks_follows_a_backend_that_is_behind_them_all` shows the rest.
