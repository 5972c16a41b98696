# A batch of 100 receipts got HTTP 408

Fixed, at the second try.

**How it showed.** A tester sent one to a node with a root source. ethers makes batches of that size by itself.

**Cause.** A call that was passed on took five calls in three round trips with its checks. At 100 ms for each trip that is all of the request's 30 s.

**The first fix, which was undone.** A batch asked 16 such calls at once. Its tester's source allowed 25 calls a second, and every receipt of a batch of 20 then failed, where 0.2.0 answered all.

**Fix.** The calls stay one after another, and each takes one round trip: [its check goes in the same request](../../many-backends.md#a-probe-in-the-same-batch), and a transaction that a known block lists needs none.
Two calls in each trip can still meet a limit that 0.2.0's one did not. So a batch waits out the source's pause, if it has had an answer since the last one and the pause ends within its 30 s.

**Cost.** A batch [still timed out](batch-from-a-far-source.md) if its round trips came to 30 s. A source that takes no batches still needs three for a transaction that no known block lists.

**Test.** `each_receipt_of_a_batch_takes_one_round_trip` and `a_batch_that_runs_into_a_rate_limit_loses_no_answer`, which both fail without the fix.
