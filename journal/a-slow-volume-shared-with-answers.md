# A slow volume, shared among blocks, answers and compaction

**Status: overturned in one part. Compaction no longer waits for answers, since the servers' lag got worse with it. The rest stands.** [Staying back](staying-back.md) has since removed the cause of that lag.

## Without the waiting of compaction

`cloud.toml` on 32 quiet cores, by turns with 0.4.0. The later build also has [the limit on debts](bugs/sync/heal-is-killed-for-memory.md). The third run of 0.4.0 waited for its machine's processors.

| | 0.4.0 | without the waiting |
|---|---|---|
| join, s | 48.1, 46.6, 53.3 | 40.3, 41.5, 43.0 |
| a server's greatest lag, roots | 3, 2, 3 | 2, 3, 3 |
| its slowest 1% of roots, s | 4.6, 3.9, 5.3 | 4.2, 4.9, 5.5 |
| a server's peak memory, MB | 296, 288, 299 | 210, 210, 211 |
| the joiner's, MB | 281, 283, 264 | 193, 204, 200 |

So the lag is as in 0.4.0, and the join takes about 3 s longer than with the waiting. The rest of this entry is about the build with the waiting.

## The problem

[After the first work on it](a-join-on-cloud-volumes.md), `cloud.toml` joined at 1.75 times its bound of 28.5 s. Its servers were up to three roots behind, where the aim is two.
They also took up to 331 MB at `--memory 256MiB`, against the promise that only the index comes on top (P140).

## The result

These are alternating runs at full size on 32 quiet cores. The runs of the earlier build ended with the join, and those of the later one lingered for 60 s, as the file says.

| | before (9e071e1e) | after (4e981c34) |
|---|---|---|
| join, s | 51.3, 48.5, 49.2 | 37.6, 38.6, 38.3 |
| over the bound | 1.80, 1.70, 1.73 | **1.32, 1.36, 1.35** |
| a server's greatest lag, roots | 3, 2, 3 | **4, 4, 3** |
| a server's median root, s | 3.7, 3.5, 3.3 | 1.6, 1.7, 1.6 |
| its slowest 1% of roots, s | 5.0, 4.2, 4.4 | 6.6, 5.9, 4.6 |
| a server's peak memory, MB | 306, 322, 312 | 205, 205, 205 |
| the joiner's, MB | 269, 251, 260 | 213, 211, 204 |
| the joiner's processor time, s | 36, 33, 38 | 42, 40, 47 |
| the servers' reads during the join | 546,000, 523,000, 530,000 | 391,000, 401,000, 397,000 |
| the largest folder over the flat size | 1.435, 1.434, 1.436 | 1.463, 1.465, 1.461 |

**All other figures here are single runs at full size, on six cores of a machine with a load average of 30 to 640.** The same settings gave 38.1 to 41.3 s there, so a difference of under 3 s shows nothing. Those runs lingered for 4 s.

## Where the time goes

| the joiner's seconds, means of the quiet runs | before | after |
|---|--:|--:|
| starting | 0.9 | 0.9 |
| what its bytes take on the link | 26.0 | 25.7 |
| besides that, waiting for peers | 14.4 | 1.7 |
| besides that, waiting for its disk | 3.1 | 9.2 |
| applying the last blocks | 5.2 | 0.5 |

The limit is now the joiner's volume. Its 3.90 GB of writes and 0.25 GB of reads take 33.2 s of the 38.2.
In a trace of 33 s, the volume had no large write for 1.8 s while blocks were applied, for 0.5 s at the ends of files, and for 0.9 s otherwise.

| one server, for each second of a join | before | after |
|---|---|---|
| blocks and compaction | 1,810 reads, 32 MB; 9 MB written | 1,620 reads, 26 MB; 2 MB written |
| answers | 700 reads, 50 MB | 900 reads, 38 MB |

## Memory

The excess was the allocator's. A synced node has it keep free memory for a minute, so that each block need not fault its pages in again. With that turned off, a server took 188 MiB and not 273, and the joiner 164 and not 253.

That free memory had no share of `--memory`. It lay in what the history and a write leave of theirs, and then deltas were given the same room.
The room was already written down, as the 32 MiB that large blocks are measured against. Held deltas, and the backlog of a download that waits for its disk, are now counted against it, and the allocator keeps nothing while they fill it.
With the default of 1 GiB they never do.

No test runs a real node with 80 MB of deltas. The tests cover the accounting and the allocator's setting, and the evidence for the peak is the table above.

## What each change gains

| | join, s | a server's median root, s |
|---|--:|--:|
| before | 49.6 | 2.8 |
| no free memory, alone | 51.2 | 2.1 |
| and compaction waits while answers use the device | 45.1 | 1.6 |
| and scans read only the rest of a stripe, if three later requests need it | 41.3 | 1.5 |
| and a block keeps 40 reads under way beside answers, the joiner's writer 80, and the last blocks are not merged: **all of it** | 39.5, 38.7, 41.3 | 1.7 |
| all but the waiting of compaction | 43.0 | 3.1 |
| all but the change to stripes | 40.3 | 1.8 |

- **Compaction** waits until the size limit is near, or until folding would lose credit. So answers that never end can neither fill the disk nor stop folding.
- **Stripes:** answers read 350 MB in 10 s and not 540, in as many I/Os. Beside the other changes, that gained no time that these runs can show.
- **The last blocks:** two had been read ahead, and were merged with a third that had not. The write then read the pages of all three whole, in 2.7 s. Two such blocks now take 0.4 to 0.6 s.

With a kill at 60% for 2 s the join took 53.6 s, and with `--roll-forward never` 67.5 s. Both runs kept every promise.

## What failed

| trial | join, s |
|---|--:|
| 64 reads under way for answers, and no limit on a block's | 41.1, but 2.5 s for the slowest roots and not 1.8 |
| a stripe only if five requests need it; the gang served much less in that run | 46.2 |
| a backlog of a quarter of the shared memory, and not a sixth | 44.1 |
| a queue of 64 MiB for appends, and files of 240 MiB from the start | 43.5 |
| five blocks read ahead, and not three | 38.1 |

- **The ends of files** were thought to cost 2 s. They cost 0.5 s, and larger files did not lower that.
- **A scale of 0.6 does not show the problem.** Its servers do not compact during the join, and the earlier build joined at 1.43 and 1.58.
- **The trials lingered too briefly.** They had the servers within two roots, and the lag after the join showed only in the quiet runs.

## The lab's ageing

A node that had always run with `--memory 256MiB` on a slow volume would not be in the state that the lab gives these servers. The lab's node folds nothing, for two reasons.
It finds all pages cached. And its first files are linked with the first state's, as with a backup, so it neither folds them nor compacts them until the size limit is near.

A trial build was made to find no page cached. It had 45 MiB more for deltas, to make up for the ageing's larger blocks, and so held about as many as a server does.

| the store, after 3 million changes | deltas, MiB | join, s | a server's lag | its median root, s | the servers' reads |
|---|--:|--:|--:|--:|--:|
| as the lab ages it | 204 | 38.7 to 41.3 | 2 during the join | 1.7 | about 410,000 |
| cold, with its files still linked; 40 MiB more | 193 | 40.1 | 2, with 30 s after the join | 1.5 | 391,000 |
| cold, with files of its own | 69 | 39.7 | 1, with 30 s after the join | 1.0 | 274,000 |

Such servers keep up easily, but the join is no quicker, since the joiner's volume limits it.
**The lab's ageing was left as it is.** It is the harder case, and a store that was upgraded, restored from a linked backup or given less memory is in that state too.
Such a store does not work its deltas down soon: they were at 199 to 201 MiB throughout a join. To fold them at once would rewrite most of the store, which takes the volume longer than a join.

## What still stands in the way

- **The lag.** The compaction that has waited is made up once answers end, and may then fill a whole file between two blocks. In a trace, such a block took 2.7 to 3.1 s and not 1.1.
  A store near its size limit would do that for several blocks in a row. That is the likely cause of the four roots, but no run with that lag was traced.
  A trial in which no cold store fills a whole file had a lag of 1 and no root over 2.0 s, against 2 and 3.8 s. Its join took 45.9 s and not 38.7, at twice the load. Both lingered for 40 s. It is commit `a86de902`. It is not in the product, and what it writes in the long run was not measured.
- Before it applies a block, the joiner's writer reads the 200 to 400 pages that came after that block was read ahead. The download waits meanwhile.
- If a block waits for several seconds, the cache may lose its pages. Two trials with longer queues then ended with 3 and 4 s of catching up.
- The first four seconds bring about 260 MB, while every server reads all code.
