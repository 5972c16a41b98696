# A joiner whose pivot is replaced can keep only bad peers

Open, and without a test. A sweep of the simulator found it, in seed 3000840000874. The rule that drops the peers is as in 0.3.0.

**How it shows.** A joiner has 52 honest peers and 26 that will lag later. Once it has synced it drops all 52 honest peers, and keeps 17 of the others. The seed ends there, before those begin to lag.

**Cause.** The validators replace the header that is the joiner's pivot. The joiner asks for that root for 4 s, is refused, and marks its peers as useless. Under the next pivot the bad peers, which are faster, do the work, and only they become useful again.
A node that has synced drops its surplus at random, but the useless peers first. So the draw that should keep honest peers is not made.

**Who is affected.** It takes validators that sign one number twice during a join. The seed passes without them. No answer is wrong. By design a follower that falls behind dials more peers, but that was not seen here, since the seed ends.

**Fix.** None was tried. A refusal of a root that the chain has left should not count against a peer.
