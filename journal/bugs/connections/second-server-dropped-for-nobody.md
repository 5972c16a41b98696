# A follower with two slots dropped its honest server for an empty slot

Fixed. Found by the simulator, in seed 730000489.

**How it showed.** A follower had two servers, and dropped the honest one as surplus. Nobody wanted its slot. The other then withheld a block, and the node fell three roots behind.

**Cause.** A synced node with up to three slots dials one server, and dropped all others to leave room for callers. But a caller can reclaim a borrowed slot at any time.

**Fix.** A useful second server stays until a caller claims its slot. The one that delivered last then stays, as before.
Neither is swapped meanwhile. At first one was, and each swap began a probation in which callers were refused.

To dial a second was not built. Among nodes that all have two slots, each dial would cost another node its second server, and that would dial in turn.

**Cost.** Such a node can keep one more of other nodes' slots. One that has never had a second server, or has a caller in its place, still depends on one until it has fallen behind.

**Test.** `a_second_server_stays_while_nobody_wants_its_slot`, in `crates/net/src/peer_manager/tests/`. The seed passes too.
