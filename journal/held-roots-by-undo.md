# Held roots are read by undoing, so that replaced records are garbage at once

**Status: stands.** Only the limit on a heal over a held root has changed: see [provisional heals](provisional-heals.md). The history now also [outlasts a restart](undo-log.md).

**The problem.** 128 roots must stay readable. Records are never overwritten, so the obvious way is for a held root to be
a set of old pointers. But the disk may be at most 1.5 times the state, also for 20 million leaves (1 GB) under uniform changes.

**Options, by arithmetic.** A block changes about 2,300 pages and 4,800 branches above them.

| | why not |
|---|---|
| a persistent tree, copied along each changed path | the simplest, with no locks; but over 1 MB a root, or 135 MB |
| slots changed in place, with a history of old pointers | every record replaced in 128 roots stays on disk, and so does every file that was cleaned in that time: 0.5 GB or more on that state |
| changes kept in memory and a write-ahead log, folded later, as [before](held-roots.md) | a second path for writes, and a replay that reads pages |
| every version of a leaf inside its page's delta | a hot page would write 15 KB at each block |

**Chosen.** Slots are changed in place. Each write keeps in memory the hashes that it replaced, and for each page a *revert*
with the leaves that it had, in the same encoding as a delta. An old root reads the newest records and applies the reverts.
The cleaner may move a page without telling any version. Only a page that is split, merged or dropped whole is kept by its
old pointer, until that version expires. At first that pinned its file; now [the cleaner moves it](a-bound-on-the-disk.md).

A branch links to its latest change and each change to the one before, so a reader stops at the first link that is old
enough. Expiry drops the oldest layer and touches no branch.

A heal takes the same path as a block. It keeps the held roots until its history passes 96 MiB.

**Measured.** The store alone, at 200 million leaves, peaks at 171 MB with 2 roots held and 236 MB with 128: about 0.5 MB a
root. The steady state's disk is in [cleaning](cleaning.md).

**What it costs.** Reading the oldest root walks some 2,000 changes of the top branch. That was 4% of a following node's CPU
with the lab's checker reading old roots all the while.
