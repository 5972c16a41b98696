# A bad page is mended where it is, and files are checked in the order of the disk

**Status: stands.**

**The problem.** One bad page closed the store, and the repair read and rehashed all of it, read the accounts again, and then
checked all files once more, since the stop had not been clean. At 1.5 billion leaves that took 235 s. The check after a kill
read pages by key on one thread, took 80 s, and began again after every repair.

## Mending

| | |
|---|---|
| reopen, and repair only the records that reads have named | The least new code. But it replays the log twice, rehashes every branch and writes the whole index, and all three grow with the store. |
| drop those records by an ordinary write to the open store: **chosen** | The planner already merges and rehashes above a page that goes. What still grows with the store is one walk through the index, and a snapshot if the bad record lies in the part of the log that is replayed. |

The engine sees a closing and an opening, as before, so it has no new case. The store refuses to mend while any other reader or view
is left, just as its lock refused an opening. So no old view can see a tree that is hidden later.

"One bad record is seldom alone" was the reason for reading everything. Now all within a megabyte of a bad record is checked with it,
and more than 8 MiB of losses in one opening goes to the full repair. So does anything that a checksum did not catch, since that points
to memory or to a twin's file and not to a sector.

**Not local: a lost code.** Only the accounts say who names a code, so all of them are read. An index from code to accounts would cost
every write for a rare fault.

## The check

| | |
|---|---|
| scan each file's records in order | No index is needed, but garbage is read too, and nothing shows that a record is the one that the index names. |
| list from the index what lies in a 24th of the log, sort it, and read that on all cores: **chosen** | The same read as any other, so it makes the same comparisons. It has a position, which is its progress, and goes on from there after mending. |

Neither of the two rejected designs was built.

## Figures

`scripts/recovery --scale 0.4 --cores 24-27`: 80 million leaves, 4.5 GB on a virtual disk, dropped from the page cache before each start,
with one peer on loopback. The machine was busy with other work, so a plain read of the same files is given for each run. Seconds until ready:

| | before | with mending | and no rehashing if the log is damaged (two runs) |
|---|--:|--:|--:|
| a plain read of the files | 6.5 | 3.3 | 5.8, 5.5 |
| after a clean stop | 2.9 | 1.5 | 3.9, 1.4 |
| after a kill | 8.2 | 5.1 | 4.4, 5.0 |
| after a kill and a flipped bit | 34.1 | 5.2 | 4.4, 5.9 |
| the same, with the bit in the last file | 32.2 | 27.5 | 14.0, 11.6 |
| from a running node's finding a bad page | 19.1 | 0.9 | 0.9, 1.0 |

Half a second of the last row is the pause before any reopening.

**A bit in the part of the log that is replayed still takes the full repair**, because nothing says what the lost record was about.
More than half of that repair was rehashing, which finds only pages that were wrong when they were written. It is left out when the replay
has met damage. If such a page is there as well and a read or an audit finds it, the next repair meets a sound log, and rehashes.
