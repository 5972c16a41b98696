# Held roots outlast a restart

## The problem

The history that [keeps old roots readable](held-roots-by-undo.md) was only in memory. An upgrade dropped all 128 roots, and at 12 s a root it took 26 minutes to have them back.
Meanwhile a client that had pinned a block got errors, and joiners whose pivot was a few roots old could not use the node.

## Options

Only the last was built, so the others have no figures.

| | |
|---|---|
| Write the history at a clean stop | It costs a block nothing, but does nothing for a kill, and adds hundreds of megabytes to a stop on a heavy chain. |
| Work it out from the block log | Blocks have the new values, and the old ones have been cleaned away. |
| Put it in the log of pages | It would outlast a power cut. But each block's sync would wait for it, and cleaning would have to move it. |
| Leave out the branches' hashes, and compute them at the opening | Fewer bytes, for hashing the top of 128 blocks again at each start. |
| **A third log, which is not synced** | Chosen. [The store](../docs/design/store.md#the-undo-log) describes it. |

A record is worked out from the plan, and appended before the write's sync. Copying the layer after the index has it would be simpler, but a kill during the sync leaves the write and no record, and then all roots are lost.

Records are chained by a fingerprint of the state, and not by the commits' digests. A commit does not say where pages are. If a power cut takes a step of maintenance and leaves its record, another step can get the same digest.
Had that one moved a tree out of its account's page, older reverts would miss it, and an old root would show new slots under a matching top hash.
With the fingerprint, a write that is taken back and a heal that is made again need no case of their own.

Old headers are not checked by their signatures again. A read already needs parent hashes that lead from a head which the network file vouches for, and that also rules out the loser of two signed headers.

## Cost

The `following` example, on `standard.toml` at `--scale 0.1`: 20 million leaves, 2,000 changes a block, on tmpfs and two cores. The machine's load was over 200, so only processor time is given.

| | |
|---|---|
| the files, for 128 roots | 49.5 MB, or 193 bytes a change, of 518 to 726 that are written in all |
| the append, by `perf` | 0.85 µs of 32.4 µs a change. That includes fetching the cells, which the index's own update then finds in the cache. |
| an opening | 0.52 to 0.60 s with 128 roots; a read-only one, with one root, takes 0.10 to 0.13 s |

What the extra bytes cost on a real disk, and the opening on a heavy chain, were not measured.

## What was wrong at first

- **The changes of a write are not in order.** A clear and the pages under it can lie far apart, so a replaced subtree was counted twice, and the fingerprint was wrong. That cost only the roots, as it should.
- **A reopening had been what gave up old roots on a full disk.** A destroyed tree now stayed held, and the disk could not be cleaned. Cleaning a full disk now gives them up itself.
- **The same before a large heal,** which pinned those pages with the base and passed the size limit by 1%. A node that had not been restarted could always meet that.
- **A record named every page of a destroyed tree,** which took 5 MB of memory for 65,536 pages. It now names about 8,000 at most, and a larger deletion ends the undo log.
- **A store that opened in a heal and had no undo log** did not know that it held its base, and recorded nothing.
- **A resumed heal was not recorded again.** If a power cut had taken one of its records, the opening held the earlier roots, and the next stop lost them, however clean. The fuzzer found it at seed 1219.

## Left

A power cut takes the last record, and with it all earlier roots.
Under a root source, roots before a heal that skipped blocks are held again, but are read only while the headers between are known.

## Tests

`crates/store/tests/store/undo_log.rs`. The crash sweeps hash the oldest root that an opening holds, and the fuzzer opens a copy of the disk after each stretch between two openings and asks for all roots.
