# A heal over a held root is provisional

**Status: partly replaced.** A large heal now [stays provisional](bugs/room/large-heal-costs-the-root.md) while there is room.

**The problem.** A follower heals in place: under a root source at every root, and otherwise when a block is late. It went on
saying `synced` at its last root, which it could still read by undoing the heal in memory. But the undo data was never on
disk, and cleaning removed the records that the heal had replaced. So a power cut, a clean stop or a backup left no complete
root. Of 60 backups of a synced node under a root source, 17 had none, and `verify` failed after 4 of 12 clean stops.

**Why the checks missed it.** They audited a root when it was declared, and never between two declarations.

**Options.** Only the last was built.

- *Say `syncing` from the first healed write.* Under a root source `/ready` would drop at every root.
- *Keep the heal in memory, and write it as one commit.* Healed leaves would wait for the whole heal, where the third promise
  allows 2 s. Healing also reads its own writes, so every read would need an overlay.
- *Mark the heal's commits, and cut them off at the next opening.* The same fault against the third promise.
- *Write the undo data to the log.* A second format for what the log has already: the records that were replaced.
- *Mark the commits, remove nothing while the last one is marked, and open in two steps.* The first step stops at the last
  unmarked commit and holds its root. The second makes the marked writes again, as versions that keep the records they
  replace. Both promises hold, at no cost in writes. A reader of the folder (`verify`, `backup`) takes only the first step.

With that, none of 60 backups lacked a complete root, and `/ready` gave 200 to each of 1,318 polls meanwhile (a million leaves, 2,000
changes every 2 s, three peers at 60 ms). `verify` passed after each of 12 clean stops.

**The price.** Nothing is cleaned during a heal, so its size needs a bound: 64 MiB, after which the node gives up its roots
and says `syncing`. An opening in the middle of a heal hashes the top of the trie twice.

**What was easy to get wrong.** Blocks that are replayed over a heal can leave the store complete at a later root while the last
commit is still marked. Holding that root at the next opening would promise more than a reader of the folder finds. So the
store has no head until it has declared one.
