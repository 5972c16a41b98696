# Each node is one process with a whole copy

**Status: stands.** The embedded store is now [our own](pages-in-a-log.md), and its index in memory does grow with the state, by about
60 bytes a page.

**The problem.** The state is 180 GB and the network has 40,000 nodes. That sounds like a job for a
distributed database, so the first question was whether a node should be one.

**What decides it.** The nodes do not trust each other, so they cannot share storage: a shard held by a
stranger has to be proven on every read, which is a light client and not a node. Inside one
operator's node, nothing needs more than one machine:

- 180 GB fits on one disk, and nothing that we keep in memory grows with it.
- Hashing, the largest cost of a join, takes about 0.2 microseconds a leaf on one core
  ([hashing](hashing-in-batches.md)): five minutes for 1.5 billion leaves, against 24 minutes for the
  bytes to cross a 1 Gbit/s link. The link is the limit, and more machines behind it would not help.
- Replication is what the network already is. A node that loses its disk joins again.
- Agreement is not ours either: a root is right because the validators signed it.

**Not built, and so not measured.** A sharded node would need atomic commits across shards to keep
"the root, the debts and the progress change together", which one RocksDB batch gives for nothing.

**Chosen.** One process, one data folder, one embedded store.
