# A batch of 100 receipts got HTTP 408

Open: the fix below was undone. Its tester's source allowed 25 calls a second, and every receipt of a batch of 20 then failed, where 0.2.0 answered all. Each call checked the source's head for itself. A batch should share that check.

**How it showed.** A tester sent one to a node with a root source. ethers makes batches of that size by itself.

**Cause.** A call that is passed on takes three round trips with its checks, and a batch made its calls one after another. At 100 ms for each trip that is all of the request's 30 s.

**Fix.** A batch leaves places in its reply for up to 16 such calls, and asks them together, within the client's turns. Sending a transaction keeps its place in the order, so that a pending nonce after it counts it.

**Cost.** The source gets the same calls in bursts, which a provider's rate limit meets sooner. By the same sum, a batch of 1,000 still times out if the source is over 160 ms away.

**Test.** `crates/node/tests/cli/source_faults/batches.rs`.
