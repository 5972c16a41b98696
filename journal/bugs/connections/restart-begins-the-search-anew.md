# A node with two slots began its search anew at each start

Fixed. It was left over from [a find of the simulator](two-slots-among-many.md).

**How it showed.** A node that is behind tries one subnet every 6 s. Five runs of 66 s, which is time for 55 dials, reached only 37 of 44 subnets.

**Cause.** Whose turn it is was kept only in memory, and each start drew a new order.

**Fix.** A node with at most three slots saves the last 96 subnets that it has dialled, whenever it saves its good peers. The next start tries the others first, and then those in their order.
The subnets of its present peers are left out, or the one honest peer would go to the back as soon as it was found.

An order that follows from the key and the clock would need no file. It was not built: a node that is down at the same time of each round would never try some subnets.

**Cost.** One more small file, on such nodes only. A restart still repeats the dials since the last save, which are those of up to a minute. A round of 44 subnets still takes over four minutes,
since a peer needs some seconds to show what it is worth. The simulator's nodes do not keep the list.

**Test.** `a_restart_does_not_begin_that_round_anew`, in `crates/net/src/peer_manager/tests/`.
