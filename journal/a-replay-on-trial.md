# A replay writes on trial, so a wrong block costs no held root

**Status: stands.** P128 and P52 have their released wording again. A long absence takes about as long as before: 77 to 81 s against 75 to 83, with 7% more bytes read.

## The problem

[A replay](coming-back.md) compared its root only after it had written. A wrong block with a signed child then left the store in a heal, without its held roots. P128 had been narrowed to allow that, and no decision covers it.

## The options

| | reads | why not, or why |
|---|---|---|
| Work out the root first, always | two passes | It is the fallback. A kill also begins that pass again. Not measured alone. |
| Plan every write first, and keep the plans in a file | an estimated 1.4 passes | A contract with more changes than a portion cannot be planned apart from the rest. It needs a format for plans. Not built. |
| Write first, and keep the held roots in memory | one pass while there is room | Built and measured below. The trial ended at 42%. |
| **Write first, and keep the held roots in the undo log** | one pass while there is room | Chosen. Only a node that has just started does it, and such a node serves no root yet. |

[The manual](../docs/design/store.md#a-replay) describes the result. Each commit of a replay records whether its root has been compared, so an opening need not guess.

## Measurements

`coming-back.toml` at 0.15 of everything: the state (534 MB), its ageing, the chain's pace, and the volume (450 I/Os a second, 18.75 MB/s). There were two honest peers, two joiners with 240 MiB each, and no faults.
The lab had three cores of a machine at a load of 40 to 90 or more. The volume set the pace. The runs of one program followed each other, and did not alternate. **The full size has not been run.**

| 120,000 missed changes | seconds | device reads | MB read |
|---|--:|--:|--:|
| the root is compared last, with no way back | 75.5, 75.2, 83.4 | 25,579; 25,534; 28,892 | 937, 938, 974 |
| on trial, with the held roots in memory | 135.7, 116.8 | 41,638; 41,761 | 2,029; 1,528 |
| **on trial, with the held roots in the undo log** | 81.1, 77.0, 80.4 | 27,641; 26,738; 27,019 | 1,022; 984; 1,033 |

With 12,000 missed changes all three took 33.6 to 34.3 s, and 14,300 to 14,600 reads. The long absence had a peak of 185 MB of memory, where it had 167 to 174.

The last step has three parts, which were not timed apart. The roots may leave the memory. A replay that ends past the window adds no records to the undo log. And that log keeps no room for a snapshot while none can be written.
The store began with an undo log of 63 MB, and ended 15 MB short of displacing it.

## Kills in a large replay

A node missed 300,000 changes, about 24 MB of blocks, and had three kills and two power cuts in 42 s. **After the third fault it no longer had the replay's first blocks**, and it healed.
The blocks were older than the window. In a resumed replay nothing marked them as needed, so the checkpoint that saved a new block kept only the newest 8 MiB.
They now stay saved, and the block log has room for them beside new blocks.

| one run each | seconds | fetched again | read from the volume |
|---|--:|--:|--:|
| before | 230 | 14.2 MB | 8.4 GB |
| after | 98 | 0 | 3.5 GB |

Neither run gave a wrong answer, and both folders passed their audit.

A third run had the same absence. One node met two full disks and a power cut in its replay, and was synced after 40 s with no heal. Another was synced after 15 s, was then paused for 50 s, and answered again 24.5 s later.
That node was ready, so it worked out its roots first. The run had no violation in 6,977 reads.

## The room after a full disk

P52 says that a node goes on once 128 MiB are free. A follower that goes on with less keeps that promise, so its wording need not have changed. Two things were wrong with the early tries, and both were found by reading:

- A joiner tried with 4 MiB, and so began a download that it had no room to keep. It waits for 128 MiB again.
- Any write counted as a gain, even one that was lost with the full disk. Only a new base counts now.

## Wrong guesses

- **That the memory for history has room for a replay's undo data.** The node in the measurement starts with that memory full, and with 63 MB of undo log under its size limit. Which of the two ended the first trial was not logged.
- **That a probe of 64 MiB before each write is free.** The simulated disk kept each one, and a test took 43 GB. The probe now has the size of the write.

## What is left

- A node that was ready when it fell behind, as after a pause, works out the root first, if it has missed [more than one write holds](the-run-on-a-thousand-machines.md#why-the-last-were-last). So does one whose size limit has no room. That pass uses one core, and begins again after a kill.
- After a restart in a replay, the undo log counts as having lost the earlier roots. The short replays that follow work out their roots first.
- The suites test wrong replays in the store and in the engine, since no honest peer serves a wrong block. [One check](breaking-the-last-changes-of-0.4.0.md) has run them on real programs.
- If damage or a change of validators makes the saved blocks unusable after a crash, the node heals over the trial's writes and does not roll them back. It keeps its last complete root on the disk meanwhile.
- After a restart a resumed replay says `checking_files` and then `catching_up`. After a full disk, one status still said `downloading` and one `not_served`, each for a quarter of a second.
- The largest replay that has been run had 33 MiB of blocks.
- Peers keep at most 512 MiB of old blocks. That limit stays, because an opening in a large heal, in a replay or after damage reads them all.
