# On a busy core, a call keeps plain reads waiting

Open. A tester of the clients and connectors found it. It breaks P74.

**How it shows.** A node shares its core with four busy programs, and one client's calls read slots. A few `eth_getStorageAt` in each minute then take 0.5 to 1.2 s, where the median is 3 ms. Calls that only compute have no such effect.

**Cause.** Calls run with niceness 15, and take the locks of the shared caches and of the store. One that loses the processor with a lock waits long to get it back, and so do the reads behind it.

**What was tried.** The tester's script ran twice, side by side, and in one run the threads for calls were given the usual priority from outside.

| niceness | reads | the slowest three, s |
|--:|--:|---|
| 15 | 5,746 | 0.56, 0.67, 0.89 |
| 0 | 5,858 | 0.03, 0.03, 0.03 |

That proves the cause, but it was not kept. A stranger's calls would then compete as equals with following, which is worse than a slow read on an overloaded machine.
A thread cannot raise its priority for the time of a lock without privileges. Handing each of a call's reads to a thread of the usual priority was not tried: it adds two switches of thread to each, and a call may make 200,000 within its 5 s.

**Test.** `known_issue_a_call_holds_a_lock_that_reads_need_while_it_comes_last_for_the_processor` shows the cause, and times nothing.
