# `BLOCKHASH` differed from go-ethereum's in an estimate that overrides `number`

Fixed. It was left over from [a tester's comparison of calls](calls-differ-from-geth.md).

**How it showed.** With `number` set to the next block's, the hash of the block before was zero, and older ones were real. go-ethereum gives a hash for the block before, and zero for the others.

**Cause.** Its estimates put the number into the header and then walk that header's parents, which its `eth_call` does not. We treated both alike.

**Fix.** An estimate does as go-ethereum's does.

**Cost.** It sees other hashes than `eth_call` with the same override, as it does there.

**Test.** `an_estimate_under_another_number_sees_only_the_parents_hash`, which fails without the fix.
