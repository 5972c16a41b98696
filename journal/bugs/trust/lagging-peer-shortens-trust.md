# After a block is given up, a lagging peer can shorten the node's trust

Open, and new in 0.4.0. A sweep of the simulator found it, in seed 840004918.

**How it shows.** A halted node is restarted with its block given up. It had last seen its validators in office 1.8 s earlier, and they are trusted for 8.1 s. Its first header is from a lagging peer, and is 9.4 s old.
The node at once says that its trust has expired, and refuses the newer headers that follow.

**Cause.** Trust counts from the date of the highest header, and a fresh header may move that date back, to correct a clock that was ahead. Giving up a block forgets the highest header, which may be of the abandoned chain.
So the next header counts as the highest, however low it is. In that seed a root is fresh for 12.2 s, which is longer than the trust period.

**Who is affected.** The date goes back by at most the time for which a root is fresh, and the next higher header renews it. So trust ends only if the trust period is about that short. The network file allows any period above one root interval.
Trust is never lengthened, and no answer is wrong. A current network file gets the node going again.

**Fix.** None was tried. To ignore a header that is older than the trust period would mend this seed, but a slightly newer header would still end trust early.
To keep the highest header would have the node take a lower handover of the other chain for an equivocation. The node needs to record that its date came from a header that it has forgotten.

**Test.** `known_issue_a_lagging_peer_does_not_shorten_the_trust_of_a_node_that_has_given_up_its_block`, in `crates/chain/tests/validators/dates.rs`.
