# A backend of another chain gave its own hash for an old block

Fixed by [Proving a root source's answers](../../proved-answers.md), which replaces the fix below. Found by a tester of the fixes to root sources.

**How it showed.** A balancer split batches. It gave the probes to a sound backend, and the call for a block over 128 old to one of another chain. A contract got that chain's hash.

**Cause.** Below 128 blocks the node took the source's word.

**Fix.** `BLOCKHASH` [never does](old-block-hashes-time-out.md) for the 256 blocks before the call's own. Other lookups by number use the state's record of the last 8,191 hashes, if the chain has one.

**What is left.** A header names no chain, so only the headers between it and ours show whose it is. That is one call for each block, and millions for an old one. Without them, each reply of such a balancer is one that a sound source could give.
Asking twice would only make it rarer. The wrong block is not kept under its number, so the next call is right.

**Test.** `a_call_never_gets_the_hash_that_a_backend_of_another_chain_has_for_an_old_block`, which fails without the fix. `known_issue_a_backend_of_another_chain_gives_its_block_for_a_number_that_is_over_128_old` bounds the rest.
