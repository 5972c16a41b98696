# An empty bloom hid the logs of its block

Fixed. A review of the design suspected it, and a tester reproduced it.

**How it showed.** On a chain that leaves its blooms empty, `eth_getLogs` gave `[]` and a subscriber got nothing, while the node's own receipt had the log.

**Cause.** An empty bloom was taken as proof that the block has no log.

**Fix.** A search reads the receipts of every block that has transactions and an empty bloom. A subscription no longer looks at blooms. A bloom that is not empty is still believed: otherwise every search would read the receipts of every block.

**Cost.** One more call for a block of plain transfers, which also counts toward the 128 blocks of a search.

**Test.** `the_logs_of_a_block_whose_header_has_an_empty_bloom_are_found`.
