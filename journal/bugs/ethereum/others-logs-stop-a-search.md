# Another contract's logs slowed or stopped a narrow search

Fixed. Found by a tester of clients.

**How it showed.** 100 searches for quiet contracts each fetched the same megabyte, and their batch timed out. A block with 60,000 logs could not be searched at all, and closed every subscriber's connection.

**Cause.** The node always fetched all logs of a search's last block, since only all of them can be compared with its bloom.

**Fix.** Where our blooms rule the filter out, they prove the empty answer by themselves. Where a block's logs are too many, that is remembered, and the source is asked for the wanted ones by the block's hash.

**Cost.** An empty answer for such a block is still an error if its bloom allows a match. The first version believed that answer, and those for the blocks before it, and a tester of the fix lost logs by it. Each subscriber asks for it separately. A search that a bloom does not rule out still fetches the whole block's logs.

The next tester put such a block inside a range. The search for a witness then narrowed past it, and its logs were lost. So those of the newest 16 blocks that it leaves out are checked by hash
(`a_new_block_that_the_search_for_a_witness_cannot_cover_is_checked_by_its_hash`). A third found that a node which has just joined checked none of them, since it lacks their headers.
It now fetches those (`a_node_that_has_just_joined_fetches_the_headers_of_such_blocks`, which fails without that).

**Test.** `a_search_that_the_blooms_rule_out_fetches_no_other_contracts_logs` and `one_contracts_logs_are_given_of_a_block_that_has_too_many_for_one_answer`, which both fail without the fix.
