# An estimate was 700 times too high

Fixed, at the second try.

**How it showed.** A tester of clients got 16,646,328 gas for a call that needs 23,620. Its contract ignores an inner call that ends in an invalid opcode. go-ethereum gives the same.

**Cause.** The search took the gas that the first run used as its lower bound. A frame that fails in that way uses all that it is given.

**The first fix, which was undone.** It searched lower while the numbers of frames, changes and logs stayed the same. Its tester had a contract work while its gas lasted and store how far it got. The estimate was 51,187 where go-ethereum gives 858,658, so the call did one round of 20,000.

**Fix.** If a frame has burnt its gas, the search goes on below go-ethereum's estimate, and takes only gas with which the call does exactly what it does with the most: the same frames with the same values, ends and outputs, the same logs, and the same accounts and slots afterwards. Only the fee may differ.
A plain search from zero would be wrong: a contract that ignores failures also succeeds when the inner call that matters runs out of gas.

**Cost.** About a dozen more runs for such a call. One whose effects depend on its gas keeps go-ethereum's estimate, and so does one that runs out of time in the second search.

**Test.** `an_estimate_leaves_out_the_gas_that_a_failing_inner_call_burns`, which fails without the fix, and the three after it, in `crates/evm/tests/results.rs`.
