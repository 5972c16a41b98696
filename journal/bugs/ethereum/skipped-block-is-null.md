# A canonical block that a heal had skipped was `null` by hash

Fixed. A tester who checked a cluster against its clients' record found it.

**How it showed.** After an absence, `eth_getBlockByHash` of the node's own `latest.parentHash` was `null`. A second node that had this one as its root source, and a finalized floor, could never link a head again.

**Cause.** The lookup took only blocks that had been applied, and called every other hash unknown.

**Fix.** A block needs only its header. The lookup goes down from the head by parent hashes, through the window and then the header log. It says `null` only after it has seen the whole window. The log has no signatures, so `size` is now that of the header alone, from every node and at any time.

**Cost.** An unknown hash takes a read of up to 8,191 headers. An older hash is still `null`.

**Test.** `the_blocks_that_a_node_passes_in_a_pause_longer_than_its_window_are_in_its_filter_and_given_by_hash`.
