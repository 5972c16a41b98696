# An empty bloom hid the logs of its block

Fixed. A review of the design suspected it, and a tester reproduced it.

**How it showed.** On a chain that leaves its blooms empty, `eth_getLogs` gave `[]` and a subscriber got nothing, while the node's own receipt had the log.

**Cause.** An empty bloom was taken as proof that the block has no log.

**Fix.** A search reads the receipts of every block that has transactions and an empty bloom. A subscription no longer looks at blooms. A bloom that is not empty is still believed: otherwise every search would read the receipts of every block.

**Cost.** One more call for a block that has transactions and no logs. The first fix counted such blocks toward the 128 of a search, so that a tester's search over 201 blocks of transfers failed. They no longer count. The receipts of plain transfers of one type take no call either: the node guesses them, and the header's root proves the guess.

**Test.** `the_logs_of_a_block_whose_header_has_an_empty_bloom_are_found` and `blocks_without_logs_do_not_use_up_a_search_and_plain_transfers_cost_no_call`.
