# The checker judges visits, and leaves claims for the chain's log

**Status: stands.**

**Problem.** A node moves on while it is asked, and an answer at `latest` does not say which block it
is of. The checker must be strict without raising false alarms on a crowded machine, and must work on a
machine that has no chain log.

**Chosen.** The unit of the record is a visit, with the node's status and number before and after its
other calls. A read must be right at some block between the two, which is nearly always one block.
No rule has a tolerance in time: the node and the checker share a clock, and a visit is dated by when
it was *sent*, so a slow machine only makes a rule milder. What needs the chain's log (was this root
signed, and when) is kept as claims, the boldest of each, and confirmed afterwards. One machine and many
use the same path. Following the gossip on each machine was the other way, and was not built: a checker
that missed a header would have had to pass what it could not judge.

**A wrong guess.** Replies in flight at a fault were first taken to be those served in the second
before it. The engine sizes a request to take up to two seconds on a thin link, so that would have
charged it for data that it never received. The sender's next request now dates a reply's arrival.

**What it found at once.** A joiner said that it held blocks 15 to 23 and refused block 20, in five of
the first nine scenarios run: blocks that are applied together leave no root between them. `/status`
now has `unbroken_from`.

**Can it fail?** Eight bugs were planted in the node, one at a time, and each was run once: 300,000
leaves, three peers, a root every 500 ms, a 4 MiB checkpoint interval, a power loss on the joiner at
70%, one peer killed for 2 s, and the chain paused for 6 s. A run checks about 1,400 reads in 30 s.

| planted | caught as |
|---|---|
| a root that is not held is served from the newest | promise 5, an invented root served |
| account reads by number or hash come from the newest root | promise 1, a wrong value |
| a deleted slot stays readable for three blocks | promise 1, a wrong value in a proof |
| a wiped contract's slots stay readable | promise 1, a wrong value |
| a syncing node reads an account as empty | promise 4, a read while syncing |
| a root stays fresh for nine intervals | promise 4, synced 415 ms too long |
| a restarted node does not wait to catch up | promise 4, synced at block 31 when others had 34 |
| no checkpoint is written during the download | promise 3, 9.5 MB refetched, after 70% of a 15 MB state |

The freshness and restart bugs show for only a moment, and each gave one violation. A scenario with one
pause or one restart can miss them. Nine runs of the same scenario without a bug had no violation, and
refetched 0 to 1.1 MB.

**The chain's audience.** The chain tells four honest and two bad peers, so that gossip is what is
tested. A fixed list would starve the network when those few are killed or cut, so a peer keeps its
seat only while it is seen to follow. With half of eight peers killed every 4 s, the others were never
more than one root behind. When no honest peer follows, the chain tells the bad peers and joiners itself.
