# The last check of 0.4.0: the promises

**Status: stands.**

Someone who wrote none of the node listed its promises, recorded what clients sent and got while real nodes failed under load, and held that record against each promise.
The verdicts are model-labelled. They are in the last column of [the list](../testing/outside/PROMISES.md), which gained P164 to P180 for what 0.4.0 adds.

**On `4bdff140`, no node of this version gave a wrong answer or lost a confirmed block, in 1.74 million checks.** The same check ran once more on `60fb5019`, after the last change to the code, and all 903,810 checks held.
Some promises are broken all the same, most of them by known issues that these runs do not stage.

| verdict | rows | |
|---|--:|---|
| held | 107 | all others; the record checked 68 of them, and the rest have only their guards |
| in part | 27 | P4, P6, P7, P32, P55, P70, P83, P86, P88, P93, P95, P96, P98, P105, P107, P112, P113, P117, P118, P120, P139, P141, P144, P159, P162, P163, P179 |
| broken | 42 | P15, P16, P17, P18, P19, P20, P21, P37, P38, P39, P41, P44, P45, P51, P53, P58, P59, P66, P74, P75, P80, P85, P87, P92, P99, P108, P123, P124, P127, P128, P129, P130, P135, P138, P140, P142, P150, P164, P174, P176, P177, P178 |
| not checked | 4 | P119, P126, P136, P160 |

The old column said *held* beside known issues that contradict the row. Such a row now says *broken*, and names the case. So the count of broken rows rose from 0.3.0's eleven because the rule is stricter, and there are more rows.

## How it was checked

The driver signs its own chain, whose roots come from go-ethereum's trie. Each node is a real process with its own network namespace and ext4 disk. Some disks lie on a device that loses unflushed sectors in a power cut, has unreadable sectors, and can be slow.
Clients only record. The checker sees the record and the blocks' bytes, and builds a flat model of the state from those. The driver grew from that of an earlier check, and is not part of the repository.

One run has twelve clusters, four at a time, and takes under eight minutes on six cores. It ran twice, on a Xeon whose 32 cores were shared with CI, at a load of about 20 to 60.

| cluster | nodes | what it adds to kills, power cuts and SIGTERM |
|---|--:|---|
| mixed | 5 | pauses, cuts, full, stalled, old and empty disks, rot, reloads, lying relays, wrong blocks, random settings. It ends with a vote on an old disk, `go-on`, and a second chain |
| parity | 3 | bad and unreadable sectors on every node, mostly while the node is cut off. The checker excuses nothing for those |
| bad disks | 4 | I/O errors, slow flushes and lost files. It ends with an outage in which every node loses 70 kB |
| cold | 5 | three volumes of 3,000 I/Os and 40 MB a second, whose files are dropped from the cache twice a second; 800 changes a block; absences of over a window |
| crowd | 12 | up to eleven empty disks at once, servers capped at 12 Mbit/s, four lying relays |
| large blocks | 3 | blocks of up to 8 MiB with `--memory 256MiB` |
| handovers | 4 | a root every 400 ms, half of them handovers, and a trust period of 60 s |
| two with root sources | 4 and 2 | reorgs, with access lists and without. A node has one or two sources, which are down, late, slow, rate-limited or lying. One node begins on 0.3.0. It ends with a reorg below `finalized` |
| three upgrades | 4 | from 0.1.0, 0.2.0 and 0.3.0, a node at a time, with the first starts cut short |

A short script adds a key's record, `--nodiscover`, `--netrestrict` and the library's example.

Both runs together had 3,504 blocks, 540 handovers and 70 reorgs. Their faults were 923 power cuts, 673 kills, 348 SIGTERMs, 78 pauses, 86 empty and 47 old disks, 63 full disks, 126 single bad sectors, 52 other harms to files, 158 faults of a source and 26 upgrades.

| what held | checks |
|---|--:|
| reads, proofs, calls, ranges and blocks are exact | 109,958 |
| the newest root is fresh, and never goes back | 112,312 |
| after a crash the disk verifies, at all that the node had shown or confirmed | 510 |
| a peer gets the named root's range with its proof; is refused a root that is not held | 4,245; 3,124 |
| heads, changes and logs over WebSockets and filters are exact, with no silent gap | 30,910 |
| transactions, receipts, logs, blocks and `null` under a root source are exact, while the sources altered 2,401 answers | 10,586 |
| a proposal's root, reads and header | 14,326 |
| a node that is cut off confirms no new block | 111 |
| a stream is restored; a cut or altered stream leaves no store | 139; 60 |
| with bad sectors and no peer, a node comes back to its block | 38 |
| a node is synced again after the faults, within 25 s; four of them only with `--give-up-block`, as below | 357 |

## The checker can fail

Each run ends by planting wrong answers in two of its records. There are 24 kinds, such as a balance, a proof's node, a proposal's root, a receipt, a false `null`, a dropped log, a head that goes back, an abandoned block and a vote without a peer.
In the second run the checker found all 24. In the first, one kind found no place in the record, and the checker missed a wrong root in the status of a node that was not synced under a root source. It now judges those too, and the first run's records pass that.

It also finds the releases' real bugs. Each release confirmed blocks while it was cut off. 0.3.0 passed on a lying source's blocks and receipts, and followed a chain without its finalized block.

## What broke

| find | rows | seen | now |
|---|---|---|---|
| `backup --to -` failed on one bad sector, since it removed its draft, with the parity's names, before it verified. It also failed on an unreadable sector, since it copied raw bytes. | P164, P171 | `9e071e1e`, 4 of 4 in a reproducer | fixed. On `4bdff140`, 46 streams of nodes that had been given bad sectors succeeded |
| An unreadable last sector of a file is never written back, since ext4 must read a block to write a part of it. Parity mends it at each read. | P164 | `4bdff140`, in the nodes' logs | a known issue, with no test. The cure is to write the whole block past the cache |
| A submission that was under way at SIGTERM got -32603, "the call was interrupted", and not -32020. | P36 | `9e071e1e`, once | a known issue, with no test. `http/rpc/workers.rs` gives that error for any job that is dropped |
| SIGTERM took 5.6 to 6.6 s while each flush took up to a second. | P59 | `9e071e1e`, three times | a known issue |
| After `network current` has replaced its file, a node answers -32020 for a block of earlier validators that it had confirmed. The reference says so, and the promise does not. | P127 | both commits, about one try in seven with frequent reloads | a known issue |
| A node stayed `unlinked` during an upgrade. This was known, but it is not rare beside 0.1.0, which keeps few blocks: with a root each second and a window of 16, an absence of 22 s was enough. | P15, P80 | both commits | a known issue |
| A kill, a full disk or a disk with little to spare cost older roots. | P108 | both commits | known issues |

## What the checker was taught

The first run on `4bdff140` failed in four clusters, and the second passed. The checker changed in between, so each change is listed here. None of them excuses a wrong value or a lost block.

| the first run showed | change |
|---|---|
| P127 under a newer network file, 4 times | Reported as a known issue, if the node reloaded since and the block is of an earlier epoch. The row says broken. |
| A lag of a node that was `unlinked` in an upgrade, 8 times | Reported as that known issue. The rows say broken. |
| One root from before a full disk was gone after a clean stop | Reported as the README's issue 7. The row says broken. |
| A stream was refused while another stream of the same node was being prepared | The driver no longer starts two at once. |

Earlier, on `9e071e1e`, it learnt to report the other known issues above in the same way. It also stopped judging the lag of a cold node while `verify` or `backup` takes that node's volume: such a node fell five roots or more behind.
The other changes were errors of the driver, such as two bad sectors in one file and its parity.

## What this does not show

- No state had over about 150 MB. The cold stores were cold because their cache was dropped, and not because they were large.
- The liars alter, cut, repeat and withhold messages at random. They do not collude, and nothing floods a node.
- One key signs each epoch. No clock was wrong, no network was restarted, and no source gave another chain's head or a fork.
- Re-fetched bytes were not counted, nor anything that needs a view of the wire. The project's own outside check does that.

## The guards

A row's *guards* are the project's own tests, as one whole run of CI played them on `4bdff140`. `make outside` passed its 73 claims, and so did the upgrades from each release. The stories marked † in the list were not played.
The interop, tutorial, ops, package and image targets passed, and so did the store's and the simulator's suites.

One test failed: `calls_that_wait_for_the_disk_wait_together_and_leave_another_client_half_of_the_threads` counted nine reads of one client, and expects eight. The cause was not traced, so P32 holds only in part.

Two small fixes to the product followed that commit: a scrub holds one file open at a time, and a ready node applies a short absence in one write. The runs above do not cover them.
