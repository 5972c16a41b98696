# Mutants of the verifier, header trust, the store's recovery and readiness

**Status: stands.**

**Problem.** [Planted bugs](planted-bugs.md) show that the tests catch the faults that we thought of. `cargo-mutants` plants the others: it flips a comparison, drops a
field or empties a function, one at a time, and runs the tests.

    scripts/mutants verifier
    scripts/mutants trust
    QUICK=1 scripts/mutants store
    scripts/mutants readiness

Each part ran only against its own crate's tests, on three cores of a busy Xeon. All of the store's take minutes, so its first run left out the slow ones, and the survivors
that could matter either got a quick test or were tried against those. Every survivor was read.

| part | mutants that compile | caught at first | left now | first run |
|---|--:|--:|--:|--:|
| verifier: `trie`'s proofs, nodes, accounts, `proven/` and `diff/` | 456 | 393 | 31 | 32 min |
| trust: `chain`'s headers, validators, network file and blocks | 240 | 182 | 9 | 12 min |
| store: `store.rs`, the writer, commits, debts, the log, snapshots and `recovery/` | 476 | 345 | 61 | 100 min |
| readiness: `sync`'s `phase/readiness.rs`, freshness, equivocations and the chain's reader | 60 | not counted | 3 | 11 min |

A mutant that hangs counts as caught. The first run of readiness was stopped after 15 mutants, two of which survived, and begun again with six new tests.

**No defect of the product was found. The survivors gave 45 new tests,** and each that could break a promise is now caught. Some may have been caught already by a slow test, or by
another crate's: that was not tried for those that got a test. These mattered most:

| with the mutant | what it would cost |
|---|---|
| A healed node from memory answers for another hash. Any root passes for the empty one. | Wrong leaves are written as proven. |
| A header names any block. Two headers never contradict each other. Any header follows from the network file. | A forged block is passed on; an equivocation, or a chain that was ruled out, goes unnoticed. |
| Commits are not chained. | A store opens as complete with a file of another store, and without its code. |
| Orphaned storage is not dropped once the store is complete. | An account that is made again inherits old slots, and the node refuses a valid block. |
| A missing file before an empty one, or a last file that ends early at a commit, is not reported. | Durable writes are lost in silence. |
| Mending during a heal leaves the heal provisional. | After a restart the node goes back to a root whose page is gone. |
| Opening a store that is in use writes a mark. | `verify` or `backup` takes the running node's mark away. |
| No room is kept for large blocks. | The folder exceeds its size limit. |

Two older tests passed for another reason than the one they were written for. The twin's file in `a_file_of_a_twin_is_not_replayed` is noticed without the chain of commits. And the new
account in `a_block_does_not_give_a_new_account_the_orphaned_storage_of_an_old_one` has no slots, so it inherits none either way. Both stay, beside stricter ones.

## What is left

- *No change at all, or only at a limit:* `<` for `<=` where the two are never equal, or where a limit moves by one.
- *Only speed, memory or a report:* prefetching, the size of a snapshot's steps, what a sketch asks for, an audit's progress, the count of bytes that a crash tore.
- *Checks that a hash or another check repeats:* the kind of a record, bytes after an account inside a node or a signed block.
- *Three in recovery that pass the slow tests too.* Two checks of the audit need a page that is forged under a valid checksum by more than one bit. The third only saves one page in a repair.
- *Tested from another crate, if at all:* `encode_branch`, the limit on `root_interval`, and the answers to requests for blocks and handovers. That was not confirmed.
- *Not tried against the slow tests:* about fifteen variants in the sizes of snapshots and writes, and in reading past a bad sector. A like mutant of most of those functions was, and was caught.

## Not reached

Hashing and encoding in `trie`; the store's planner, pages, index, reads and cleaning, which its differential fuzzer compares with a model; and the node's `supervisor`, whose tests are
the simulator's and take minutes for each mutant. The tool removes no single statement, so it says nothing about syncs. [Those were taken out by hand](crashing-the-store.md).
