# Work that is in the history, and not in the product

Two parts of [the store's redesign](the-store-of-format-13.md) are in the product: [a table in front of each page](a-table-in-front-of-each-page.md), and [deltas in memory](one-read-for-a-cold-change.md).
So is the work on [thin uplinks](uneven-crowds.md) and on [shared heals](crowds-that-heal.md). The lines of work below were built and measured, and are not.
Each is a parent of a merge that takes none of its files. Each has journal entries of its own, in its commit.

All were built on `6a748296`, which is what the product has taken. Git counts them as merged, so bring one back as a difference:

    git diff $(git merge-base 6a748296 COMMIT) COMMIT | git apply --3way

| commit | what it has | its entries |
|---|---|---|
| `19faf100` | one manifest and an index log | `one-manifest` |
| `d2a6535c` | a flat pass for blocks, and maps with a guard. `947f9168` has its switches. | `a-flat-pass-for-blocks` |

## What each has shown

Ratios are to 0.3.0. The entries have every run and its method.

| | aim | in the product | with this work |
|---|--:|---|---|
| processor time for a change | 0.45 | 0.82 to 0.89 | 0.80 to 0.91 with the flat pass, and 0.67 to 0.75 through maps |
| changes a second on four cores | 2.5 | no gain | 1.06 to 1.27 with the flat pass, and 1.18 to 1.38 through maps |
| lines that the manifest saves | 2,500 | | 1,753. Nothing of it has been timed. |

## What keeps each out

**The manifest** has two failing tests, four sweeps that did not finish, and five looser judges that no second reader has seen. Its entry lists eight things that are worse than before, and some narrow a promise.

**The flat pass** adds 1,600 lines, and gains about a tenth without maps. Maps need the checks of memory to leave mapped files out. It has had neither the whole suite nor the simulator.

## What had kept the rest out

None of these failures was caused by the new pages or the deltas. Those only shifted the seeds.

| | |
|---|---|
| Seed 1000000000190 did not converge. | [Blocks kept a damaged store ahead of its healer.](bugs/damage/blocks-outrun-the-healer.md) |
| Seed 4000000000019 passed the size limit. | [Code was collected too slowly.](bugs/room/unnamed-code-outruns-its-collection.md) |
| The fuzzer failed now and then. | [It met two designed refusals.](bugs/damage/fuzzer-meets-two-refusals.md) |
| A heal that lost its passes took too much memory. | [Lost passes took memory.](bugs/room/lost-passes-take-memory.md) |
