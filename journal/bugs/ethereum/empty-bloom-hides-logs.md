# An empty bloom hid the logs of its block

Fixed. A review of the design suspected it, and a tester reproduced it.

**How it showed.** On a chain that leaves its blooms empty, `eth_getLogs` gave `[]` and a subscriber got nothing, while the node's own receipt had the log.

**Cause.** An empty bloom was taken as proof that the block has no log.

**Fix.** A search reads the receipts of every block that has transactions and an empty bloom. A subscription no longer looks at blooms.

**Cost.** One more call for a block that has transactions and no logs. The first fix counted such blocks toward the 128 of a search, so that a tester's search over 201 blocks of transfers failed. They no longer count. The receipts of plain transfers of one type take no call either: the node guesses them, and the header's root proves the guess.

**Test.** `the_logs_of_a_block_whose_header_has_an_empty_bloom_are_found` and `blocks_without_logs_do_not_use_up_a_search_and_plain_transfers_cost_no_call`.

## Blooms that are false but not empty

A chain that fills its blooms in its own way hid its logs too. The node now compares each block's proved receipts with that block's bloom. A search passes over no block until one bloom has been true, and over none after one has been false.
That costs a node's first search one call, so that search needs the source even if no bloom allows a match. The test is `a_search_finds_the_logs_of_a_chain_whose_blooms_leave_them_out`.

One false bloom among true ones still hides its logs, until something reads that block's receipts. Only the receipts of every block could show it, and a search could then cover 128 blocks in place of 1,024, at one call each.
