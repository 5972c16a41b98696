# Held roots are versions in memory over a snapshot

**Status: replaced.** This is about the first store, on RocksDB. Held roots are now [read by undoing](held-roots-by-undo.md).

**The problem.** 128 roots must stay readable, for 2 MB of writes and 100 ms a root, in 400 MB. Rewriting
pages under engine snapshots had measured 23 to 38 MB a root before this project began.

**Options, by arithmetic** (2,000 changes touch about 3,300 leaves and 6,000 kept branches):

| | why not |
|---|---|
| a layer for each root, searched newest first | 128 lookups for each of 10,000 keys a block |
| whole branches in memory for each root | 128 × 6,000 × 560 bytes = 430 MB |
| every change straight into RocksDB, a snapshot for each root | about 0.9 MB a root, logged, flushed and compacted: 3 MB |
| one map, pruned as roots expire | pruning must wait for every reader of an old snapshot |

**Chosen.** One ordered map from key to that key's values by version, with branches as patches of their
changed children. A view is a snapshot, that map and a version, and is immutable. Every 64 blocks the
newest values are written to disk and a *new* map is begun. Old views keep the old map and the old
snapshot until they expire, so nothing is ever pruned, and a request that is under way when its root
leaves the window still gets its whole answer.

A block is durable before its root is held: its leaves go to a log, which a restart replays. A small heal of
a whole store takes the same path, as versions that no header names until the last. So a node that follows
by healing keeps answering at its last whole root, and a power cut in the middle still leaves that root on disk.
