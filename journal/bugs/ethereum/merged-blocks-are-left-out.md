# Filters and `newHeads` left out blocks that were applied together

Fixed. Found by a reader who compared the promises with the design.

**How it showed.** A node caught up on 20 blocks after a start. Its filter gave only the last, though no heal had skipped the others.

**Cause.** The list of heads took only blocks whose roots were held.

**Fix.** The store notes which blocks it has applied in one write, and the list takes their headers too. `eth_getBlockByHash` gives them, since a filter's client asks for that next. `stateChanges` still goes from one held root to the next.

**Cost.** State at such a block is error -32001. Blocks that have left the window by the time that the node is synced are still left out, since it keeps no headers there.

**Test.** `a_filter_gives_the_blocks_that_were_applied_together_and_each_can_be_fetched`, which fails without the fix.
