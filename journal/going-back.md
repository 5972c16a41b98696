# After a reorganisation the store goes back to the common ancestor

**Status: stands.** On a chain with access lists it removes the cost of [reading only the root on the disk](bugs/ethereum/synced-at-an-ancestor.md).

**Problem.** A list has no old values, so the new branch's lists cannot be applied over the old branch. The node healed, and refused reads until it had.

**Options.** Only the last was built.

- *Read the ancestor from memory.* We did that once, and a node said `synced` at a root that its disk did not have.
- *Make the index's undo layers a write.* That would be quickest, but is a new kind of commit, which recovery would have to know.
- *Heal to the ancestor from our own held root, and declare it.* The code that undoes a stalled heal does just that for the newest root. The store did not change,
  and a crash on the way leaves what any heal would. The new lists are fetched meanwhile.

**Measured** with `make bench-follow`: two blocks of 1,600 changes are replaced by one; geth is 100 ms away. Three runs each, alternately, on three cores of a machine with a load of 190 to 260.

| | readable on the new branch after, ms | received, kB |
|---|--:|--:|
| healing (`c6ddbc0f`) | 2,166; 2,201; 2,118 | 4,145; 4,184; 4,158 |
| going back, and one list | 378; 365; 432 | 57; 57; 56 |

An ordinary block took about 145 ms in the same runs, so going back takes longer than the list's round trip.

**A trap.** What a geth has served and refused is remembered by number. After a reorganisation those numbers mean other blocks, and a peer that
was a moment late with the new branch would have been taken to lack its lists for good. So that is forgotten from the fork on.

**Gaps and restarts.** At first the node went back only along roots that it held, and heard of no header below the one that it had started at. It now keeps the headers of the branch that was left,
which bridge skipped roots, and asks its source for headers down to a held one. If the ancestor itself was skipped it still heals: reads at an earlier root would go back on the new branch too.

**The random test** dated each block later than the last, so a shorter branch was always known by its time. A chain with several blocks a second relies on the other rule, that the source has been seen higher.
The test now also runs with blocks that share their time between restarts. About a hundred seeds of each kind passed.

**Not done.** A node on a chain without lists does not go back. That [was tried later](bugs/ethereum/reads-stop-after-a-reorganisation.md), when one in the middle of a heal began to.
