# One manifest, and recovery without a search

## The problem

Six records said where a store stands: the commit, the mark's note, `base.mark`, `base.index`, the snapshot and `Dropped`. There were three ways to keep an earlier state.
A page's hash and place were often only in the page. So damage erased the knowledge of what was lost, and a repair read the whole store for each of up to nine guesses.
An opening replayed the pages since the last snapshot, which are up to 32 times its size: 7 GB, or a minute of a slow volume, at 180 GB.

## Invariants

1. **The index log is the truth.** Every change of the index, of the debts and of the store's position is in the index log. The log of pages has only pages, deltas and code, and no opening scans it.
2. **Everything but pages and code is on the disk twice,** in two files.
3. **One record says where the store stands:** the last *manifest* before the mark. Each write ends with a manifest.
4. **The mark only moves forward,** and only to a manifest whose records, parity and index entries are durable. What lies after the mark was never told to anyone.
5. **A file that a checkpoint needs is never removed.** A manifest names at most two checkpoints: its own, and one that it *keeps*. That is the only way to keep an earlier state. Nothing is ever cut off a file.
6. **Damage destroys no knowledge.** The checkpoint before the damage is kept, with the hash and place of every page, until the store is complete again.
7. Every hash is computed from leaves that this store held.

## Files

| name | what |
|---|---|
| `00000001.log`, … | pages, deltas and code, with parity |
| `index.00000001.a` and `.b`, … | the index log. Each file's header says where the log ended before it, so the files form a chain that can fork. |
| `mark.a`, `mark.b` | each has four copies of one position in the index log |

    Checkpoint { first file of the index log, end of the index log, end of the log of pages }
    Manifest   { its own checkpoint, kept: Option<Checkpoint>, root, gaps, sizes, position }
    Position   { base header, progress, kept: Option<(what, phase)> }
    Entry      = a cell of the index | a code's place | a debt | a record that is missing

The kept checkpoint is the *base* under a heal, the state under *unchecked* blocks, or a base that is *damaged*. Its phase says whether compaction waits, goes on beside it, or the next opening returns to it.

**There is no snapshot.** Every entry says what something is, whatever it was before. So the index log is compacted as the other log is: the entries of its oldest file that are still true are appended again, and the manifest then names the next file as the first.
That is due when half of the log is garbage, or an eighth when room is short. So an opening reads at most twice the index, however long the store has run.

Two snapshots, each twice, would take four times the index while one is written, and the size limit has no room for that in a state of small codes or small trees. The compacted log takes 2.25 times the index when room is short. One snapshot and its draft took twice.

## A commit

`Writer::apply` appends, and `Log::sync` commits:

| step | a crash in it leaves |
|---|---|
| 1. Append the records to the log of pages. | garbage, which no entry names |
| 2. Append the entries and the manifest to both copies of the index log. | bytes after the mark, which no opening reads |
| 3. Sync the pages, their parity and both copies, all at once. | the same |
| 4. Write the new position to two of the four copies in each mark, and sync both at once. | the old position or the new one. Both are whole. The opening makes all copies agree before it answers. |
| 5. Remove the files that neither checkpoint needs. | files that the next opening or maintenance removes |

A block therefore waits for two syncs in turn, and one of the block log, as before.

If neither mark has three sound copies, the last manifest of the index log counts. A mark is torn only after step 3, so that manifest is durable. The node then checks its files before it answers.

**Rolling back** writes a manifest whose phase is *returning*. The next opening loads the kept checkpoint, removes the later files of pages, and goes on in a new file of the index log that names that checkpoint's end. It needs no room.

## Damage

A bad sector of pages is rebuilt from parity, and one of the index log or the mark is read from the other copy and written again. What is left is a page or code that cannot be read:

1. Read it again after a pause, as before. A moment of errors is no damage.
2. Keep the present checkpoint, and list the unreadable records as *missing*. The kept checkpoint still has their hashes.
3. Give each such page its last version that can be read. The index log names those versions, so this is a look-up. Without one, the page's path is emptied.
4. Work out the debts of the accounts that this has touched, and commit steps 2 to 4 as one write.
5. Apply the saved blocks, if that gives the root. Otherwise a heal fetches what differs.

Each opening and each pass of the scrub reads the missing records again. If they are back, the store returns to the kept checkpoint.

The first design had a cell `Missing` in the working index, under true hashes. But a heal finds its work by comparing hashes, and fetches a page in several writes. So the planner and the heal would both have needed a second notion of "differs", and the first of those writes would have emptied the cell anyway.
A page of the kept checkpoint whose read fails is that cell, and needs no new code in either.

If both copies of the index log have the same record wrong, the store keeps what the other entries name, and heals. If the device fails that read, the repair stops and names the two files, unless the store has under 8 MiB and no confirmed block.
If that has cost the last manifests, the repair copies the block log's floor into its own manifest, so that the floor is again in three files.

## Folders of formats 10 to 12

`released/` replays such a folder as its release did, into memory. A command stops there. An opening that may write then:

1. writes format 13 into the old `mark`, in place, so that the releases refuse the folder;
2. writes the index log: first the state under an unfinished heal, and then the heal's;
3. removes the old `mark`, which is the moment of the upgrade, and then the old snapshots.

Before step 3 the old files are untouched, and the next opening begins again. No page is written.

## Promises

| | |
|---|---|
| P129, P125 | `index` and `mark` are now two files each. Losing either costs nothing, and needs no repair. Losing both copies of a file of the index log costs the pages that only that file names. |
| P68 | Saved blocks are applied over the last readable version of each page, and no longer over an earlier state of the whole store. |
| P77 | A disk with no room for the index log waits for room, and loses nothing. |
| promise 3 | A kill now costs what a power cut does: the writes since the last checkpoint. |
| P12, P83 | After a crash the node reads its newest 256 MiB and any file without parity, and no longer all files (decision 4). |
| a node never goes back | The floor is in both copies of the index log and in the block log. It was in the log, the mark and the block log. The mark has no header any more. |
| P51, P53, P67, P124, P130 | unchanged |

## What is deleted

Holes, the deletions record, clear records and their spare copies, padding, the note, `base.mark` and `base.index`, cutting files, snapshots and their schedule, `Dropped`, the searches for an earlier state, a split page and deleted pages, and one of the two ways to drop a page.

## What is done

All of the design above, in one step: the index log, the manifest, the two marks, `released/`, one way to do without records, the short check after a crash, and the manual.
The store's source has about 1,750 lines fewer, of which `released/` (760) can go with those formats. The aim was 2,500.

## What is next

1. **Mend two failures.**
   - `crashes::a_disk_that_is_full_from_any_step…`, seed 0, step 70: `reclaim` answers `Full` although there is a reserve. It passed while an index file had room for 16 manifests, and not 8.
     The likely cause is that `cleaning_bytes` and the reserve leave out the manifests, headers and mark that a tiny store writes first.
   - On the branch `manifest-on-all`, which has the new page encodings and the cache of deltas: `fuzz::whatever_is_replayed_unchecked…`, seed 3, "the disk fails reads again and again". Its cause has not been looked for.
2. Run what was not run (below), and `clippy`. The heavy sweeps, the whole fuzzer and the simulator ran before the last changes (`lost_floor`, the smaller index files).
   On `manifest-on-all` only the store's cheap tests and up to twelve seeds of the fuzzer have run, and nothing but the store's tests has been built.
3. Make `crashes::a_second_crash…` and `crashes::the_failure_of_any_call_of_the_opening…` affordable. Each was stopped after 24 minutes of processor time, with no failure so far. A write makes more calls now, and they are quadratic in those. Rule out a loop first.
4. Measure an opening and the bytes written for each block, on a large store. **Nothing has been timed.** By count, an opening reads at most about twice the index (52 bytes a page) from one copy, its last file twice, and one file of pages.
5. Delete the rebuilders (`sync/rebuilder.rs`, `trie/rebuild.rs`, 520 lines). For that, a set-back store must serve the kept checkpoint's nodes above its lost pages by hash. `GetOutlines` must still be answered.
6. Apply a block that is submitted again to a set-back store (the known issue below).
7. The simulator's disk copies the contents of removed files at each power cut, and there are many more of those now. Seeds 69 and 297 take over 25 s.

## What is worse than before

- The pages cannot make the index again. Losing both copies of an index file costs the pages that only it names.
- Losing the end of both copies and the block log together lets a node go back. That took the log, the mark and the block log.
- A validator that has healed past its last confirmed block, and whose healed pages rot beyond their parity, needs a peer. The root under that heal is no longer pinned again.
- A page's earlier version is known only until the index log is cleaned, and is there only until its file is compacted. Compaction no longer waits for a snapshot, so in a small store that is soon.
- A split page comes back from its parent without its own later delta. Saved blocks or a peer give that.
- What format 12 had dropped is tried again only once, at the upgrade. A small heal that is upgraded becomes pinned, so its root is not held until the heal ends.
- A folder of format 10 that has lost `index` and an inventory is not searched for its deleted pages.
- After mending, the flat size is an estimate until the next repair. A lost code still takes reading all accounts.

## Tests that changed, for a second reader

No limit was raised. These judges or expectations differ:

| test | before | now |
|---|---|---|
| simulator, `on_harmed` | damage to `mark` or `index` never excuses a lost root | damage to the marks or to one copy of an index file never does; to both copies of one file it may |
| simulator, `is_stored_at_mark` | a full disk excused a later root on the disk | deleted, with its unit test: stricter |
| simulator, `is_durable`, `add_rot` | the log; `mark` and a log file | also the index log and marks; both marks and an index file |
| `fuzz` | lost or stale `index`; the log alone gives the state | `LoseCopy`, `IndexOfBackup`; either copy gives the state. A repair may refuse if both copies of a file are harmed and one fails reads, and the test then deletes them. |
| `crashes`, the full disk | the last step, or later | the last durable step, or later, since a kill now loses unsynced writes |
| `crashes::assert_end_is_guarded` | cuts the log | cuts both copies of the index log |
| `snapshots.rs`, `last_commits.rs` | snapshots, holes, deletions records, the search for deleted pages, lost commits | `index_log.rs`: either copy gives exactly the state; any record lost in one copy costs nothing, and in both costs no wrong read; its repair may crash anywhere |
| `deletions.rs`, `marks.rs`, `single_faults.rs`, `harms.rs` | clear records, the note, a lost snapshot | those tests are gone; harm to one copy must need no repair |
| `audit`, `foreign_files`, `forgeries`, `parity`, `device`, `folder` | an opening noticed the bad page | the read or the scrub does |
| `older_pages` | a split page with a later delta is made again | parity or the returning sector restores it |
| `damaged_heals`, and `standstill::…heal…damaged…` in `sync` | the root under an ended heal is pinned again | parity, a peer or the returning sector restores the newest root; the lone validator's case is a `known_issue` |
| `released` | a full disk upgrades; a search with a bit of each inventory flipped | it may answer `Full`, and loses nothing; the search's test is gone, and the known issue is wider |
| `returning_sectors`, `last_writes`, `mending`, `outages`, `pinned`, `recovery`, `room`, `syncs` | named the old files or steps | the same promises for the new files. Files go away by pairs or by first copies, and not in every subset. |
| `large_heals::a_sto…` (two) | begin with 60,000 bytes of garbage | 45,000, since compaction no longer lets it reach that |
| `space::an_account_that_is_healed…`, `floor::` in `sync` (five), `cli::standing`, `supervisor` | | only the setup, which no longer led to the state under test |
| `lost_blocks::either_the_mark_or…` in `sync` | the mark or the block log is witness enough | either copy of the index log or the block log is |
| `lost_blocks::a_delta_that_rots…` | takes a repair | is mended in the open store, under the same power cuts |
| `testing/outside` | `index`, `mark` | `index.*.a` where no peer is near, `mark.?`; `makeIndex` is gone |

The unit tests of a snapshot that waits for a clone, and of `Records::prepend`, went with that code.

## What was not run

`testing/outside` and `testing/interop` (edited, and not compiled), the fuzz target `store`, the store's memory tests, the simulator's own tests and its seeds from 400 on, and these to their end: the two sweeps above, `returning_sectors::the_root_comes_back_whichever_files…` and `index_log::the_repair_of_a_record_that_both…`.
