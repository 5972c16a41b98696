# Three faults under a root source that stay open

Open. A tester of the fixes found the first two, and a tester of leads the third. None has a test in the suites.

**A stop while a head is being linked forgets it.** The source names a head of another branch, and hangs at the call for its parent. If the node is stopped within that call's 5 s, and the source has then failed over to a backend at the old head,
the node gives the abandoned block as `latest`. The head is saved only once a call has failed. To save it first would fix this, at two syncs for each head that skips a block. That was not tried.

**Catching up can trip a tight rate limit again.** At 10 calls a second, of which following takes 6, [the doubling rate](catching-up-trips-the-limit.md) passes the limit before the node keeps up. A rate that stays low never catches up with a fast chain.

**A call that reads all 256 block hashes times out** if the source is 50 ms away. Those that are over 128 blocks old are asked for each time, in two round trips each. Keeping them fixed that, and was undone:
one wrong answer, from another chain's backend behind a balancer that splits batches, then stayed for good.
