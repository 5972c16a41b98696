# Whether a root is the chain's is asked at each read

**Status: stands,** but for the time limit on fetching skipped blocks, [which has gone](bugs/ethereum/slow-source-join.md). [Reads stop meanwhile](bugs/ethereum/reads-while-linking.md).

**Problem.** A root source went from block A2 to B4. The node, which was healing to A2, finished that heal
*after* hearing of B4, declared A2, and answered a balance from it. It dropped its headers only when a new one had
the next number and another parent, so a jump of two hid the reorganisation.

The same mistake had three siblings. Roots that were already held stayed readable until the next declaration.
A declaration that was on its way to the disk could not be called back. And a node that restarted on A5 counted
itself caught up when the source said B3, since 5 is more than 3.

**Why the checks missed it.** The simulator's source did reorganise, but its check was that a held root had *once*
been the chain's. The test against go-ethereum waited for the node to reach each new branch, and did not read on
the way. Neither asked what was answered in between.

**Options.**

- *Have the store drop the roots.* That is a write, so it queues behind the declaration that it should undo, and
  behind a stalled disk. The abandoned root is readable in between.
- *Ask at each read*, as freshness already is. The engine publishes its headers, and `Ready::synced` takes the newest
  held root that is among them. The store may hold an abandoned root, but nothing reads it. One rule covers all four
  cases, and the store did not change. Chosen.

Under a root source the engine now keeps only the head and the headers that parent hashes link to it. What it cannot
link is abandoned. That alone would lose the pivot, and stop reads, whenever two blocks come within one poll. So the
source's thread first fetches the blocks between by hash, for one root interval at most.

The same test, "is this header abandoned?", replaced two special cases for root sources in the choice of the pivot and
of the next root. It also serves for [a head with an impossible time](wrong-headers.md).

**Signed headers can be abandoned too.** After two headers for one number, a node went on with the history that won, and still
answered at that number from the one that lost. Having the store drop its roots whenever a header does not name the last
would cure that, but a follower that heals over one block would then lose its window, and joiners their pivot. So this too
is asked at each read: an older root is read only if parent hashes lead to it from the newest, through held roots or headers
that were heard. Peers name the root that they want, so they are served as before.

**Checks.** The simulator now looks after every step of the engine. With the old rules put back, 8 of its first 400
seeds fail on that.
