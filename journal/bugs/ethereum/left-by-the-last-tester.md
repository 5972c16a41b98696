# Two faults under a root source that stay open

Open. A tester of the fixes found the first, and a tester of leads the second. Neither has a test in the suites.

**Catching up can trip a tight rate limit again.** At 10 calls a second, of which following takes 6, [the doubling rate](catching-up-trips-the-limit.md) passes the limit before the node keeps up. A rate that stays low never catches up with a fast chain.

**A call that reads all 256 block hashes times out** if the source is 50 ms away. Those that are over 128 blocks old are asked for each time, in two round trips each. Keeping them fixed that, and was undone:
one wrong answer, from another chain's backend behind a balancer that splits batches, then stayed for good.
