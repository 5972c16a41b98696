# Work that is in the history, and not in the product

[The store's redesign](the-store-of-format-13.md) and the work on crowds were built and measured, and did not pass every test. So none of it is in the product yet.
Each line of work is a parent of a merge that takes none of its files. Each has journal entries of its own, in its commit.

To go on, make a branch at the first commit below, and merge the others into that branch as usual. Git counts them all as merged into the product, so bring the result back as a difference:

    git diff 3a6d8d40 BRANCH | git apply --3way

| commit | what it has | its entries |
|---|---|---|
| `6a748296` | a table in front of each page; deltas in memory; thin uplinks | `a-table-in-front-of-each-page`, `one-read-for-a-cold-change`, `uneven-crowds` |
| `19faf100` | one manifest and an index log, over the first row | `one-manifest` |
| `d2a6535c` | a flat pass for blocks, and maps with a guard, over the new pages. `947f9168` has its switches. | `a-flat-pass-for-blocks` |
| `3478a7bc` | heals that are shared by hash, and fewer copies to overloaded servers | `crowds-that-heal` |

## What each has shown

Ratios are to 0.3.0. The entries have every run and its method.

| | aim | measured |
|---|--:|---|
| processor time for a change | 0.45 | 0.82 to 0.89 with the new pages; 0.80 to 0.91 with the flat pass, and 0.67 to 0.75 through maps |
| changes a second on four cores | 2.5 | 1.06 to 1.27 with the flat pass, and 1.18 to 1.38 through maps |
| device reads for a cold change | 1.2 | 1.09 with 80 MB for the deltas of 3.56 GB, and 1.35 at `--memory 256MiB`; one run each |
| an imported store's size | 1.02 | 1.004 |
| lines that the manifest saves | 2,500 | 1,753. Nothing of it has been timed. |
| `thin-uplinks` | 38 s | all 24 in 50 to 51 s, where at most two finished in 120 s |
| `scarce-origin` | 1.25 copies | 1.80 to 1.88 |
| `crowd-heals` | 8 s | 10.9 to 12.6 s, from 31 |
| `own-node`, `home-outage`, uneven uplinks | | no gain |

## What keeps each out

**The first row** passed 120 of the simulator's 123 tests and all traps. The store's suite was not run to its end on it. These fail:

- `a_heal_that_loses_pass_after_pass_…`: the engine has 1.66 MB, of 1.45. The cache of proofs grew with each pivot, and keeping two pivots' proofs brought that to 1.53. The 799 nodes of `snap/known.rs` are the next suspect.
- Seed 4000000000019 passes the size limit by 0.9%.
- Seed 1000000000190 does not converge. That has not been traced.

The new pages without the work on crowds failed `joiners_do_not_fill_each_others_thin_uplinks_…`, with 34 s against 32.5.
The fuzzer failed three times with readers beside it, and not when repeated: twice a repair refused because reads kept failing, and one message was lost.

A tester who had not written the pages or the deltas in memory found no wrong root or read in 31 minutes on real nodes. Three findings stand:

- `UNDIVIDED_BYTES` and `WHOLE_BYTES` do not scale with `page_bytes`, so the sweeps of crashes and sectors never meet a table or a partial read.
- A cold node at `--memory 256MiB` reached 262 MiB with its index, and no test of memory runs cold.
- A read of a page of format 12 takes 43 to 51 µs, against 32 in 0.3.0.

Nobody has attacked the work on crowds, and the search for gangs has not finished on it.

**The manifest** has two failing tests, four sweeps that did not finish, and five looser judges that no second reader has seen. Its entry lists eight things that are worse than before, and some narrow a promise.

**The flat pass** adds 1,600 lines, and gains about a tenth without maps. Maps need the checks of memory to leave mapped files out. It has had neither the whole suite nor the simulator.

**The shared heals** have had neither the search for gangs nor a run beside released nodes.
