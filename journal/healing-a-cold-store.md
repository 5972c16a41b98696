# Healing a cold store

**Status: stands.** A join by a heal meets its target of 60 s. A return by a heal takes 80 s, and **misses** it. So does a join over plain `snap/1`, whose download is slow.

## The problem

A heal of a store that is larger than the page cache read each page several times, on the joiner and on its servers. [The manual](../docs/design/store.md#a-heal-of-a-cold-store) has the rules that it follows now.

Each figure is one run at full size, with seed 72, on eight cores of a machine with a load average of 30 to 200. Counts of reads hold under that load, and times vary by a tenth or more.
"Before" is the build on which this work began. "After" also has [the work on returns](staying-back.md), and the rows for single changes were run on such a build.

## Where the time goes

`cloud-heal.toml`: a join without blocks, from four cold servers and a gang.

| | before | after |
|---|--:|--:|
| until synced, s | 146 | 50.3, 50.2 |
| the download, until the heal begins beside it | 34 | 31 |
| the heal, with the last tenth of the download | 101 | 13 |
| the blocks after the pivot | 11 | 6 |
| computing, s of one core | 70 | 40, 39 |
| the joiner's reads | 135,000 | 32,000, 38,000 |
| the same in GB | 3.7 | 0.9, 1.1 |
| all four servers' reads, with their following | 1,478,000 | 527,000, 521,000 |
| their greatest lag, roots | 5 | 2, 1 |

`cloud-absence-heal.toml`: a return after 200,000 changes, from servers that have the state in memory.

| | before | after |
|---|--:|--:|
| until synced, s | 145 | 83, 80 |
| compaction before the heal | 42 | 4 |
| the heal | 72, with a lost pivot | 41 |
| the blocks after the pivot | 29 | 35 |
| computing, s of one core | 62 | 60, 57 |
| reads | 351,000 | 195,000, 185,000 |
| GB read, and written | 9.1, 2.1 | 7.0 to 7.3, 0.8 |
| the largest folder, beside the limit of 1.5 times the flat size | 1.461 | 1.489 |

The joiner waits for its disk throughout a return. In the heal of a join it waits for the servers' disks, and uses half of its own I/Os.

## The limit

The chain changes about 1,250 pages a second, and a volume reads 3,000. So whatever brings a cold store up to date gains at most 1.4 s of the chain in a second, unless its reads merge.

**A join** writes 3.9 GB, which is 31.5 s. About 20,000 pages are then out of date. Those are 0.5 GB, or 4 s more, and the changes of the heal's own time take 4 s again.
With a second each to start and to end, the limit is about 42 s. A server's following takes about 1,500 of its 3,000 I/Os, so the four have the 20,000 reads to spare in under 4 s, if each page is read by one of them, once.

**A return** needs 131,000 pages, in 252,000 records with 2.2 GB. Read over gaps, those are 75,000 to 79,000 I/Os and 3.2 GB, and the heal writes 0.3 GB. That is 28 s.
A replay of the blocks of those seconds takes about 10 s, and the next two 8 s together. So the limit is about 47 s in a store that has the room, and 60 s was not reached.

## Why a page was read so often

| on | the reads of one changed page |
|---|---|
| a server | One for the diff of the page's parent, only to see whether the page has more than two leaves. One for the page's diff, one or two for its section, and one or two for the storage beside the account. Each went to any server, and waited for the disk by itself. |
| the joiner | One for each of those sketches, and one for each write, whenever the page had left the cache in between. Up to 30,000 leaves could wait for their write. |

## What each change gains

`cloud-heal.toml` with all changes but one:

| | until synced, s | of which healing after the download | all servers' reads |
|---|--:|--:|--:|
| with all | 50.3, 50.2 | 7.8, 8.4 | 527,000, 521,000 |
| a page's nodes go to any peer | 57.6 | 14.4 | 603,000 |
| a diff reads the pages below its node | 58.3 | 11.0 | 618,000 |
| a server reads one record at a time | 60.2 | 15.3 | 611,000 |
| a window of 4,000 in place of 2,400 | 49.8 | 8.7 | 531,000 |
| the heal begins with a quarter of the download left, and not a tenth | 50.9 | 10.0 | 537,000 |
| the pivot follows the head from the start | 47.7 | 6.2 | 513,000 |

The joiner's window and its reading in batches have no row, since the others rest on them.

**The pivot.** To follow the head should halve what is out of date. Here it saves 5 to 15% of the pages, since peers drop the first pivot just before the download ends, and a gang holds the moving one back.
On a busier machine it took 56, 57 and 66 s, against 55 for staying. So a download follows the head only when it needs a heal anyway: once it has lost a pivot, or if no peer offers blocks and its pivot will be stale.
The half that this should gain where peers keep their roots for longer than the download has not been measured.

The return:

| in the order in which they were added | the pass, s | until synced, s |
|---|--:|--:|
| a window of pages that are read together, and no compaction first, which passed the size limit in a later run | 44 | 114 |
| gaps that grow by 4 KiB and do not double, and compaction for blocks of the usual size | 45 | 105 |
| with the work on returns | 45 | 107 |
| one block is applied before any are merged | 45 | 83 |

The last was no fault of the heal. Until a plan had succeeded, the store took blocks to need 12 times their size in memory. Four blocks of an aged store need more than one write has.
So they were applied in pieces, which read their pages three times, in 20 s. The node was then stale again.

Other heals:

| | before, s | after |
|---|--:|--:|
| `cloud-heal.toml` with `--plain-snap` | over 200 | 92, of which 10 are healing after the download and 10 the last blocks |
| the return on a disk of 100,000 I/Os and 2 GB a second, with peers 100 ms away | 41 | 29 |
| `crowd-heals.toml`, the median, on eight overloaded cores | 64 | 60 |
| `returning.toml` at a quarter of its size and 45 s away, with the state in memory, side by side | 6.5, 6.9, 7.3 | 6.7, 6.5, 7.3 |
| the same 120 s away, at a load of 200, when both lost a pivot | 56, of which 53 healing | 64, of which 40 healing |

## Wrong guesses, and what was not built

- **That `--memory` can size the window.** With 2,400 nodes, the return on the fast disk waited for round trips, and took 44 s. The window now goes by the machine's memory, which made it 2,900 there. The load differed too.
- **That a cached page can be told from a cold one.** Asking starts a read of its own. So one sample decides for the whole pass, and the pass then remembers which pages it has had read.
- **Finishing a page in one round trip** would need a new message with whole sections and their storage, at several times the bytes. Asking one peer needs none, and works over `snap/1` too.
- **A pass that goes on at the same key when its pivot moves** was worked out, and not built. It leaves half as much out of date, but a second pass must heal that, and a replay of twice as many blocks takes no longer.
  For a pass that outlasts many pivots, it needs 1.36 times the first pass, and starting again from the first key 1.29.

## What still stands in the way

- **The blocks after a long heal** take 35 s: replays of 21, 7 and 4 blocks, and then single blocks. Their pages lie too far apart to be read together.
- **An aged store is at its size limit.** It compacts for 4 to 6 s before the heal, for 3 s in it, and for 3 s before the replay. A page of accounts gets one delta for the account and another for its storage.
- **A cold store makes room only for missed blocks of 512 KiB.** After larger ones its heal may pass the size limit, where more compaction would have kept it.
- The return's sketches read 3.6 GB, where their batches ask for 3.2.
- **Over plain `snap/1` the download takes 72 s.** Each small storage tree is a debt and a second request, and the joiner writes 5.3 GB.
- A diff from a server that has read its disk may have a hash where another server sends two leaves. The simulator expects the same bytes from all, and has no cold disks.
  With every disk made cold and a window of 24, 1,061 of its seeds passed, and 13 failed only for that.
