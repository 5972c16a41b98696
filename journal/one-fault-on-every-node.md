# No block, and no moment of read errors, may cost a store

**Status: stands.** A failed read is now tried three more times, not once, before it counts as a bad sector.

**The problem.** Every node applies the same blocks with the same code, so a fault that one block can reach stops all of them.
A review found one, three wrong answers, and a repair that turned 128 MB into 28 in a tenth of a second of `EIO`.

## A plan that cannot be laid out

Cleaning folds a delta into its page, which can leave a branch below the size at which its pages are merged. When the branch's
last sibling went, rehashing the new extension asked for that merge. No edit reached the branch, the plan made no progress,
and an assertion said that this could not happen.

| for a plan that makes no progress | |
|---|---|
| merge the parent, and so on upward | Mends this case. But a merge that splits again would climb to the root, and read the whole state into memory. |
| catch the panic, and plan again without deltas | It would also catch the assertions about hashes, which must stop the node. |
| keep the pages as they were written afresh, whatever their size: **chosen** | A small branch is only untidy. The one merge that hashing needs, of a lone page, always lies on an edited path. If even that fails the index is damaged, and is repaired. |

The search for siblings found two more:

- Only a new base was ever split. Slots beside their accounts came in by deltas that did not count them, and cleaning made
  that the next base, so a page could be grown past the 16 MiB that the index can describe.
- Flipping every seventh byte of a small store under valid checksums made hashing index out of bounds in three places. A page's
  keys and values are now checked for form as it is decoded. The same test found an endless cleaning: an account whose key was
  wrong seemed new, and its new pages were written over its old ones without releasing those.

## A twin's files

Stores from one backup share a salt, so each other's records pass the checksum. Comparing a record's tree, path and hash with
the index was the obvious remedy, and covers two of four cases. A twin's *page* under a *delta* of ours passes, because the index
has only the delta's hash, so a delta now has four bytes of its page's hash too. (All 33 made a store of small pages pass its bound.) And in the part of the log that is replayed, the index is made
from the twin's records and agrees with them, so each commit now has a digest of the one before it.

## A moment of read errors

| | |
|---|---|
| retry each read after a pause | A pause for every failed read, and three places that read. |
| note the reads that fail, pause once, try those again, and start over if any succeeds: **chosen** | One rule for headers, the mark, the snapshot, the log and pages, and for openings as well as repairs. Nothing is written until it has passed. |

An outage longer than the pause looks like a disk of bad sectors. So the device must also read something else, and a repair
stops if more than 8 MiB and a sixteenth of the log is there and unreadable. Files that are missing do not count, since dropping
their pages loses nothing more. That gives the operator the way on: delete the files that the message names.

## The mark

A missing mark is damage: no crash removes it, and without it nothing shows that the last files of the log are gone. A garbled one
is only logged, because it is written in place and a power cut may tear it.
