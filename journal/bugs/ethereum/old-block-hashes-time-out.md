# A call that read many old block hashes always timed out

Fixed, at the second try. Found by a tester of leads.

**How it showed.** With a source 50 ms away, a call that read all 256 hashes never ended within its 5 s.

**Cause.** Those that are over 128 blocks old were asked for by number each time, in two round trips each.

**The first fix, which was undone,** kept them by number. One wrong answer, from [another chain's backend](old-hash-of-another-chain.md), then stayed for good.

**Fix.** From the Prague fork on, the state itself has the last 8,191 hashes (EIP-2935), and the source is not asked. The node trusts that record if the contract has the standard code and has the block's own parent hash.
Otherwise it follows parent hashes from the call's block, and keeps each link under the child's hash, where a wrong block is never looked up. If one by one would be too slow, it asks for up to 16 at once (`ancestors.rs`).

A tester of the fix overrode the block's number, and the walk had no bound. Beyond 256 blocks the hash is now looked up as a block by number is.

**Cost.** On a chain without that record, the first call for one deep hash takes up to 256 calls to the source, where it took four. With a far source or a rate limit that call fails, and the next goes on from there. Under a limit of 20 calls a second it failed for 10 s, and the polls met that limit too.

**Test.** `a_call_reads_all_256_hashes_from_a_far_source_and_the_next_asks_for_none` and `TestOldBlockHashesComeFromTheStateOfAChainThatRecordsThem`, which both fail without the fix.
