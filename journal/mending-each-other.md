# Damaged nodes mend each other by comparing their copies

## The problem

Three nodes with one bad sector each never had a root again, though every leaf was on two disks. A heal starts at the root node, and each store computes its nodes from its own leaves, so none had the true one.

## Options

**Keep each lost page's hash in the commit, and ask for that piece.** This was the plan, and it is exact however many pages are lost. It was dropped on reading, and not built: the hash is often not known.
A page that was written since the last snapshot has its hash only in its own record, which is why the repair in the case that showed the bug logs "lost 0 pages". Without `index` that holds for all pages.
It also fails where peers have cut the page smaller and each has lost a part, and it needs a new format.

**Write peers' leaves unverified, and let the root decide.** That gives up the rule that the store takes only what is proven, and one liar could overwrite the last copy.

**Rebuild the missing nodes in memory, from the hashes that several copies have.** Chosen. It needs nothing on disk, so a restart, a lost `index` and an old format are no special cases.
It only supplies nodes to the usual heal. It costs two messages, and a search that is bounded: [the design](../docs/design/standstill.md#limits) has what that leaves out.
Kept hashes would still help where two large states are far apart and nobody has the blocks between.

For the choice of the root, votes and credibility were considered and dropped: a peer that is not asked can never regain its credit, and a refusal by hash shows nothing. Turns need neither.

## Wrong guesses

- That a damaged node applies its peers' later blocks anyway. They only wait, since no root can be checked. Two nodes three blocks apart stayed stuck until the earlier one rolled forward.
- That a hopeless search is cheap. Five nodes, three with false outlines, took over a minute of a busy core in the test. A search among more than 64 conflicts now ends after 256 tries. The test now has three nodes and one liar, so the two times cannot be compared.
