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

If both copies of the index log have the same record wrong, the store keeps what the other entries name, and heals. If the device fails that read, the repair stops and names the two files.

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
| P51, P53, P67, P124, P130 | unchanged |

## What is deleted

Holes, the deletions record, clear records and their spare copies, padding, the note, `base.mark` and `base.index`, cutting files, snapshots and their schedule, `Dropped`, the searches for an earlier state, a split page and deleted pages, and one of the two ways to drop a page.
