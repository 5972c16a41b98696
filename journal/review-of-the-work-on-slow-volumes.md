# A review of the work on slow volumes

It covers the short check after a crash, the replay of missed blocks, reading ahead, pages with a table, held deltas, compressed ranges, small calls, shared heals and the vows.
The reader wrote none of them. All verdicts are model-labelled. The host was overloaded, so the times show only what ended and what did not.

## Findings

| finding | state |
|---|---|
| **A replay began without the room to finish.** It filled the disk, and the node stayed at `disk_full`. | Fixed by the reader's patch, in `9c23371e`. **No test guards it.** |
| A node that goes on with a replay after a restart says `downloading` for up to 2 s, though it downloads nothing. That is against P17. | Fixed. |
| P128 is weaker: a wrong block with a signed child costs the held roots if it is replayed. | [Fixed](a-replay-on-trial.md). It was found by reading. |
| P140 was weaker, since deltas could take memory beyond `--memory`. | Taken back in `4ca02e2f`. |
| Three repairs of stores of about 70 MB took 20 to 33 s, where most take 3 s. In the one that was measured, 17 s were processor time and the disk was read once. | Open. That one was of the program before this work. The likely cause is the search for an earlier state. |
| Across a repair, a block filter got some of the blocks and not others: 53, 56, 58 to 80, 82 to 87, 89. The order was right. | Open. Gaps after a repair are older than this work, and P28 allows them for a heal. |

### The replay on a nearly full disk

A follower has a store of 65 MB, and 20 MB free. It is stopped for 36 blocks of about 5,000 changes each, its files are dropped from the page cache, and it is started again.

| program | outcome |
|---|---|
| before the replay | Synced in 5.6 s. |
| with it | `disk_full` after 1 s, with 10 kB free, and still so 23 s later. Its old root verified. It made no difference whether the node had confirmed a block. |
| with the fix, two runs | Synced in 7.3 s and 11.9 s, without a replay. The second filled the disk for 2 s, and went on by itself. |
| with the fix, and 150 MB free | Synced in 1.8 s, by a replay. |

Blocks that are applied a few at a time can be compacted in between. A replay keeps all that it replaces until its end, and it went ahead after a compaction that had not made the room.
A store now replays only if the disk could take the largest replay.

## What held

| on real programs | faults | outcome |
|---|---|---|
| Five lab runs of 0.5 to 9 million leaves, four of them on cold volumes | Power cuts, kills, rot, full and stalled disks, pauses, backups and handovers. Peers and joiners of 0.3.0, nine kinds of bad node, 1% loss, and eleven nodes that heal together. | No violation in 27,379 reads, and every audit passed. |
| A follower that began on a folder of 0.3.0, read against a model of its own | Kills, SIGTERM, rot, a full disk, `verify` and `backup`, each in the middle of a replay. Rot under a running node, and rot without parity. A validator's node of 0.3.0. | No wrong value in over 20,000 reads and calls, and `latest` never went back. |
| A validator's node, killed in a replay and then left without peers | Once with its block log, and once without. | With the log it finished the replay alone. Without, it took the submitted blocks. Both then made the next block. |
| 900 calls, estimates and access lists around the limits of a small call | | Each answer was that of the program before this work. |

Only the runs of the follower were repeated on the last program. Root sources, WebSocket subscribers, stale parity, and replays of more than about 10 MB of blocks were not staged.

## Are the changed tests as strict as before?

These are the changes from `main` to `36c97975`. [An earlier review](review-of-the-tests-of-0.4.0.md#pages-with-a-table-and-deltas-in-memory) has those that came with the table in front of each page, and this reader agrees with its verdicts on the changed tests.
The changes were read, and the suites were not run for this review. No seed was changed. [A later entry](tests-and-records-of-0.4.0.md#eased-during-the-work-on-slow-volumes) settles the looser ones.

| test or judge | verdict |
|---|---|
| `check-after-crash`, which was `background-check` | **Stricter.** The folder must verify as soon as the node is synced, where it had to in the end. Its store is under 256 MiB, so it does not see that bound. |
| `after_a_crash_nothing_is_answered_until_…` | As strict. It drops the half about a switch that is gone. |
| `nodes_that_all_heal_at_once_…`, `twelve_nodes_that_heal_together_…` | **Stricter.** Known issues became tests under their own aims, which imply the assertions that went. |
| `known_issue_that_peer_does_not_double_the_time_of_a_join` | Its bound is 235 s, where it was six times the time alone. That is **stricter in seconds**, down from 318, and **looser as a ratio**, which is now 8. The test would have failed unchanged, since the time alone fell from 53 s to 29. |
| The store's fuzzer: a repair that refuses to guess | **Looser.** Any refusal used to fail a seed. One is now excused, after a check that the mark was harmed and that both other witnesses are unreadable. |
| The store's fuzzer: a backup that cannot be opened read-only | **Looser.** It is excused only with a bad sector and no sound file over 4 KiB, and a copy must then pass the same checks. |
| `reads_go_on_over_skipped_blocks_…`, and the benchmark against go-ethereum | **Looser in what they cover.** They give `--trust-root-source`, as the stricter P41 demands. The test's assertions are unchanged. It has since [lost the flag again](last-known-losses.md#a-call-at-the-head). |
| Three tests in `cli` whose sources now have a block 0 | As strict. |
| The simulation of heads | **Stricter.** Runs with tags get no genesis, and a foreign backend may come before the first state. No run has both tags and a genesis any more. |
| The simulator's operator | **Stricter.** It gives up one block at each halt, and not two. Its judge is unchanged: a stricter one failed a seed, and was taken back. |
| `a_flag_that_was_left_in_a_unit_…` | **Stricter.** The old outcome is still tested, without the vows, and a new case expects no loss. |
| The stories of votes and halts in `cli` | **Stricter.** They are played a second time with plain URLs. |
| `a_pipeline_of_proposals_…` | As strict. It expects the new error. |
| The lab's flood, the garbage peer, and the fuzzer of packed ranges | **Stricter.** They also send compressed ranges. The garbage peer sends them in place of some plain ones. |
| The round trips of requests | As strict. Half of the requests for diffs are now by hash. |
| The test of the default of `--delta-memory` | It went with that flag. |

## The last changes

Another reader judged these from the code alone. The verdicts are model-labelled.

| change | verdict |
|---|---|
| The supervisor's tests of a full disk give the store files as large as the room that they wait for, since P52 has changed. | As strict. The doubling of that room has unit tests now, and P52 has its released wording again. |
| The known issue about large codes bounds each of four seeds, and needs one to show the issue. Seed 23 no longer does. | As strict on the product, and a weaker alarm. |
| Saved blocks beside a base that is given up wait for a link. | Sound. |
| Slow fellows do not rest while half of what arrives is blocks. | Sound. |
| A replay needs room to finish. | Safe, but it counted gathered blocks twice, and its test passed without the deltas' share. Both are mended. |
| The outside check's relay reads compressed values. It had stopped at the first. | Slightly looser: the relay does not check that the asker has sent `Compress`. The check's own askers still refuse that form. |
| A pinned backup now runs calls by its saved forks. Its test asserts that, and then makes its old assertions without the file. | As strict. But a backup copied the saved forks, and not those in memory, so a description that was not saved yet was missing. That was read, and has since been [reproduced and fixed](last-known-losses.md#backups). |
