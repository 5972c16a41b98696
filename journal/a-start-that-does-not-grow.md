# A start after a crash does not grow with the state

**Its estimates for 180 GB are overturned:** [a run at 20 GB](a-join-at-the-largest-size.md#a-kill) gives about a minute, and not 19 s.

## The problem

A cloud machine (a tenth of the state in memory, an aged store, 3,000 I/Os a second, 125 MB/s, 1 ms) should answer again 15 s after a kill or a power cut, at any size of state.
It took 109 to 278 s at 3.6 GB, because it read every page first, and each delta at random while following had the deeper queue.

All times here are the lab's `returns`, for the `cloud` peer and the two faults of `coming-back.toml`, at 1,000 uniform changes a second and with the node down for 2 s.
The host was overloaded tenfold, and its disk was shared. So the counts are firmer than the times.

| | flat size | after a kill, s | after a power cut, s |
|---|--:|--:|--:|
| before | 0.9 GB | 162, which the second fault interrupted | 117 |
| the short check alone | 0.9 GB | 8.0 | 8.8 |
| with the bounds on the tail and the block log | 0.9 GB | 7.7 | 6.4 |
| with all the changes below, four runs | 2.7 GB | 9.0, **16.8**, 11.6, 5.2 | 6.7, 13.6, 6.6, 7.0 |
| with the replay of missed blocks and the new page tables too, three runs | 2.7 GB | 5.5, 9.3, 5.7 | 7.1, 7.0, 7.3 |

The slow run made as many reads as the others. It kept no logs, so its cause is not known.

## The check

A crash harms only what was not synced, and rot is as likely after a clean stop. So a start checks the newest 256 MiB and every file without parity, and the scrub checks the rest.

| option | |
|---|---|
| Scan whole files by their checksums, as commit `19faf100` does | No. A twin store's file has valid checksums, and the scrub would have needed a second way of reading. |
| **List live records by their place, and check each alone** | Chosen, for the scrub and for every check. A round is one long read, or at most 32 short ones. |
| Keep the whole check once damage has shown | No. One sector that parity cannot mend would again cost 24 minutes at 180 GB. Mending already samples the rest of the store. |
| Keep `--background-check` | No. It would spare three seconds. The flag is still accepted. |

Only a base and its delta together show a twin's base under a delta of ours. Remembering every base would take 100 MB or more at 180 GB, so a pass remembers about 65,000. Every read and `verify` still compare each pair.

Asking whether a file has parity took three reads, one after another. Behind a follower's queue that would be over a minute for 720 files. A start now goes by the size of the parity file.

## The rest of a start

The parts were timed at 0.9 GB. The processor's parts were also timed on a store of tiny pages, whose snapshot has 221 MB.
**The last two columns are estimates**, for 5 million pages, a snapshot of 300 MB and 720 files. The lab's stores are too small for any of these changes to show in a time, so tests count their reads (`starts.rs`, `block_log.rs`).

| part | 0.9 GB, s | 180 GB before, s | 180 GB now, s | what changed |
|---|--:|--:|--:|---|
| sync every file | 0.2 to 1.1 | 1 to 2 | 1 to 2 | |
| read each file's header | 0.16 | 0.8 | 0.3 | All are asked for at once. |
| load the snapshot | 0.05 | 2.5 | 2.5 | Its 1.2 s of computing go on while the kernel reads ahead. |
| read and hash the small codes | 0.12 | 24 | 0 | The snapshot has their hashes, if those take under a 1,024th of the store. |
| replay the tail | 0.1 to 0.4 | up to 77 | up to 2.5 | The tail was up to 32 snapshots. A follower's is now 256 MiB, or one snapshot. |
| rehash the branches, and measure the files | 0.05 | 2 to 3.6 | 1.5 to 2 | Trees are rehashed on all cores. |
| the block log | 0.15 | 4.3 | 0.4 | Only its newest 48 MiB are read before the node runs. |
| the undo log | 0.4 to 0.5 | 0.5 | 0.5 | |
| find a peer and a fresh header | under 0.3 | the same | the same | |
| the check, beside the missed blocks | 3.7 to 6 | hours | 9 | |

The last row is at the volume's limit. A missed change takes two I/Os until the deltas are in memory again, so each second of absence costs two thirds of a second, and the check takes 2.1 s of the volume's bytes.

**So at 180 GB and 1,000 changes a second a node should be back in about 19 s, and the target is missed there.** At 250 changes a second it should take about 13 s.
What still grows is the index, which is loaded and hashed whole. Only an index that is read on demand would end that.

The short tail has a price. At 180 GB a follower writes a snapshot of 300 MB for each 300 MB of log, which doubles its writes, from about 4 MB a second to 8.
On a heavy chain that would take much of the writer's time. So such a snapshot is begun at most once in 32 blocks, and a heavy chain's tail stays as long as it was.

## `verify`

It read the pages in the order of their keys, the accounts a second time, every record a third time past the cache, and then all files beside their parity.
It now rehashes in the order of the disk and lists the debts in the same pass, and the comparison with parity stands in for the third read.
On an aged store of 3.9 GB, in 512 MiB of memory, the first change alone gave 78,000 reads and 11.2 GB. Both gave 59,000 reads and 7.7 GB, which is about a minute of a cloud volume. The old `verify` was not counted.

At 180 GB the 64 MiB of deltas that wait in memory lie too far apart to be read together, so each delta still takes one I/O, once.

## A repair

Parity has ended the case that was reported: a bad sector in the newest file adds under 3 MB to what a start reads. Damage that parity cannot mend is still mended in place if a read meets it.
**It still takes a repair of the whole store** if an opening meets it, or if the store may have to go back to an earlier state. A repair lists all debts again, and has no way yet to trust the pages that it has not read.

## Wrong guesses

- The scrub's first place came straight from the simulated disk's random numbers, which follow its count of calls. A hundred scrubs then never began in the last fifth of a store, probably because of that. That number is now hashed first.
- The undo log and the search for peers were expected to matter. Neither takes over half a second.
