# An estimate was 700 times too high

Open: the fix below was undone. Its tester had a contract work while its gas lasted and store how far it got. The estimate was 51,187 where go-ethereum gives 858,658, so the call did one round of 20,000. The effects were counted, and their values were not compared. Too high an estimate is the smaller harm. The test is now a known issue.

**How it showed.** A tester of clients got 16,646,328 gas for a call that needs 23,620. Its contract ignores an inner call that ends in an invalid opcode. go-ethereum gives the same.

**Cause.** The search took the gas that the first run used as its lower bound. A frame that fails in that way uses all that it is given.

**Fix.** If a frame has burnt its gas, and the call does as much with 1.5% less, the search goes on below. "As much" is the same output, and the same number of frames that succeed, and of changes and logs.
A plain search from zero would be wrong: a contract that ignores failures also succeeds when the inner call that matters runs out of gas.

**Cost.** About a dozen more runs for such a call, and its estimate is lower than go-ethereum's. A call whose output depends on its gas keeps go-ethereum's estimate.

**Test.** `an_estimate_leaves_out_the_gas_that_a_failing_inner_call_burns`, and the test after it, in `crates/evm/tests/results.rs`.
