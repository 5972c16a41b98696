# A restart begins an epoch, and a new network file begins a new node

**Status: stands.**

**Problem.** A network that stood still past its trust period, or whose validators signed two histories, could not be got
going with our own commands. `network current` needs a synced node, and there was none. The manual said to edit the file by
hand, which needed a hash that no command showed. Nobody had followed those steps; a test now runs the manual's own text.

**What the new file says.**

- *The same epoch, with a later time.* That cures a standstill. But after two histories in the epoch that is in office, the
  proof is still valid, and anybody who kept it can halt the network again.
- *A real handover, signed by the old validators.* Their keys may be what was lost or stolen, and no node trusts them any more.
- *An epoch that no header leads to*, whose `handover` is the hash of the block that the operator chose. Everything signed
  so far is of an older epoch or of another history, so it counts for nothing, even if the validators stay the same. One rule
  covers both halts. Chosen. Its cost is that the first block must be made with the file at hand, and that a node which is a
  few blocks behind heals, since it can no longer check those.

**What this uncovered.** A node whose disk has the history that lost may be *ahead* of the restarted chain, and still fresh. It
counted itself caught up and answered from there. A header that does not follow from the network file is now
[abandoned](abandoned-roots.md) as soon as a fresh head is no higher than it.

**Taking the file while running.** The file reaches the engine's validators, readiness, the store's window, the gossip limits and
the bootnodes. Changing each in place would be five new paths that run once in years, and a forgotten one would be a wrong answer.
So the process stops its node cleanly and starts another, by the path that every start takes. It costs the peers' connections,
of a node that was answering nothing. Our first version also stopped the HTTP server, and a test's request was cut off; the old
server now answers until the new one has the port.

The file is polled and not watched, because a mounted configuration is replaced through links, and only while the node is stuck,
so that a file which is refreshed daily disturbs no synced node.
