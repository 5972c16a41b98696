# `eth_feeHistory` gave wrong blob fees under a list of forks that was out of date

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** With a listed fork that had been put off, the next price was 1 and the ratio 0.6, where go-ethereum had 2 and 1.

**Cause.** The node compared only one price of blob gas with the source's.

**Fix.** It compares every price and every ratio of the range, and gives an error if one differs.

**Cost.** The one call to the source covers the whole range, and no longer one block.

**Test.** `a_chain_that_sets_fees_in_its_own_way_has_a_history_only_from_a_trusted_source`.
