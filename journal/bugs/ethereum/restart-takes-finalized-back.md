# A restart took `safe` and `finalized` back

Fixed. It was what the fix of [a reload](reload-takes-finalized-back.md), which a tester of root sources had found, left open.

**How it showed.** A node gave block 5 as `finalized`, was restarted, and gave block 2 when a late backend answered.

**Cause.** The highest tags were only in memory.

**Fix.** They are saved beside the floor before a client gets them, and the copy in the HTTP server is gone. A tag above a head that the chain has gone back to is dropped.
Otherwise a chain that starts again would have had no `finalized` until it was as long as the old one, whatever the restarts.

**Cost.** One sync each time that a client finds a tag moved. If the disk does not take that, the call fails.

**Test.** `a_kill_takes_neither_safe_nor_finalized_back_but_a_chain_that_starts_again_does`, which fails without the fix.

A tester of the fix saw in the code that a late backend could still put `safe` below a `finalized` that had been given. It is now raised to that: `a_late_backend_does_not_put_safe_below_a_finalized_block_that_was_given` fails without this.
