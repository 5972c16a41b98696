# Are the tests that changed since 0.1.0 as strict as before?

A fault test that is changed must stay as strict, and be checked by someone who did not change it. This review is model-made, by a model that wrote none of the changes.
It read the changes to existing tests, checkers and simulator invariants from c6ddbc0f to ee921268.

| test | change | verdict |
|---|---|---|
| `snapshots.rs`: the loss of the last, of two, and of one file's inventories | Only copies that begin a file were damaged. | **Weaker.** They choose among all copies again, and pass. |
| The loss of every inventory; "two of hundreds" | The same, so a copy always lived. | **Weaker, and it hid a loss.** 0.1.0 kept the root. With every copy damaged, 12 of 40 repairs lost it, and so did "two of hundreds". Both pass now that [the search is back](deletions-in-the-log.md#wrong-guesses). |
| "Eight of hundreds" | The same, and called fixed. | **Weaker.** It is a known issue again, as in 0.1.0. |
| The search gives up in time | Removed. | It went with the search, which had to stay. Restored, and it passes. |
| `with_orphan` | Damage to accounts makes the orphan. | As strict. |
| Three traps that need a lost block or handover | Its saved copy rots too. | Right: the node now recovers from the old fault, which `lost_blocks.rs` asserts. |
| Others that name `submitted`, `applied.N` or `blocks` | They use the block log. | As strict. `save_applied` on a full disk had no test left; restored. |
| The simulator's excuse for a block fetched again | Damage to any file of the block log. | Wider, since any may have a waiting block. Accepted. |
| `trials.rs`, `pieces.rs`, `last_commits.rs`, `single_faults.rs`, `room.rs` | Pieces are left by hand, since no wrong block is written. | As strict. |
| Traps of a block after a large heal | It is declared, and not confirmed. | Right, and stricter. |
| `unchecked.rs`: crashes, damage, a full disk | No read-only opening, no repair, two tests removed. | **Weaker.** Restored, and they pass. |
| `unchecked.rs`: the size limit | The block log was not counted. | **Weaker.** With it the folder has 179% of its limit: a known issue. It takes blocks larger than the slack, which no node accepts. |
| The store's fuzzer | Any harm excused a lost tip; `NoRoom` was always accepted; no bare `take_back`. | **Weaker.** Only harm to the block log excuses that, and `NoRoom` needs a cause. It passes. |
| `large_heals.rs`, the simulator's bound on disk, `watchFolder` | A heal may pass the limit to keep a root. | [Right](room-for-a-heal.md), but **with no ceiling**. That is now twice the limit, and a new test has the next heal begin within it. |
| `half_healed_for_good` | The disk seems full. | Right. Its old set-up now keeps the root, and is back as a third kind of heal. |
| The uplink's four tests | Moved to the sending queue. | Two are stricter. Equal shares on one address, and 99% of the link beside leeches, **were gone**. Restored, and they pass. |
| The lab's report | Roots count to the end of the run. | Stricter. |
| `eth_call` as an example of a refusal; `lark/1` | Another method; `lark/2`. | Right. |

## A new case

Thirty small blocks that each change every page, over a heal that has replaced the base, take the folder to 118% of its limit for a moment. It was not tried on 0.1.0.

| before such a write | small blocks | large ones, without the block log |
|---|---|---|
| nothing, as now | 118% | 96% |
| cleaning, as 0.1.0 did | 118% | 96% |
| cleaning and the sparing layout | 78% | 106% |

Neither passes both, so it stays `known_issue_small_unchecked_blocks_that_change_every_page_keep_within_the_size_limit`.

## A bug that the longer sweeps found

The new ceiling was tried with `CI` set, and two seeds failed for another reason: "its pages have given two roots for one block". A repair had left a store with gaps, and its saved blocks had all of
its small state. `root_after` counted every change, and the write left out those in the gaps. A write that is to make the store complete now leaves out nothing.

## From 8be9014f to 28e363c5

This review too is model-made, by a model that wrote none of the changes. It compared the names of all tests, and read the lines that were removed from tests, checkers and simulators.

| test | change | verdict |
|---|---|---|
| "Two of hundreds" | Its body stayed, but holes now answer before the search. | **Weaker.** No test had the search succeed, which format 10 still needs. Restored without holes, and it passes. |
| A jam is not waited for while the lag swings | Removed with the old rule for healing. | **Gone.** Restored as a trap of the behaviour, which passes. Its simulator seed now settles in 9 s, where it took 158, so that was not taken for a test. |
| Any one copy of a deletion is enough | Removed. | Right. The test beside it now loses every copy and every clear record, in six steps. |
| The search gives up in time; the first maintenance of a released folder | Holes are blanked; deletions are damaged too. | As strict; stricter. |
| Six traps that had a block confirmed after a join or a heal | They expect `Passed`, or follow by that block first. | Right. Each still has a block confirmed at its end. |
| The outside check's `feed` and `hand` | They go on after -32020, "already at block". | Right. It is not recorded as a confirmation. |
| The lab, the simulator of many nodes, the outside check | `--retained-blocks` is the window. | Needed, or their heals would become runs of blocks. Those runs say nothing of the default. |
| A busy writer outlasts its peers | New blocks keep the writer busy. | As strict: the old backlog is now one write, and the time limit is the same. |
| `thin_uplinks.rs` | The real sending queue, in place of equal shares. The validator signs its lists of chunks. | **Weaker**, though loads, seeds and limits are the same: released validators do not sign. This review missed that, and the change's author found it. Some cases now run unsigned too. One that 0.1.0 passed is a known issue. |
| Six tests of turns; the probe; "slow blocks are no thin uplink" | Removed or turned round, with the mechanism. | Right. `thin_uplinks.rs` has the behaviour, but no follower there hides blocks as lark/1 does. |
| A clique that calls on every node | It passes, in a model in which bootnodes know every honest subnet. | Another network than before. The old one stays a known issue, as `CallsOnEveryoneFirst`. Joiners' orders are now seeded. |
| The shares of dialled peers | Only for blocks. | Right: the rule changed, and a new test has the rule for state. |
| Equals have the whole link; eight blocks after a power cut; sybils are replaced | Longer; all blocks; all sybils. | Stricter. |
| Other known issues that lost their prefix | None in their bodies. | Stricter. |
| A heal is undone wherever its peer stops | One case got peers two roots late, in place of five. | **A case was gone.** Both now run. |
| The `boaster` and the `poisoner` | They claim whole roots for a third of the time, and otherwise only pieces. | Fewer false claims to roots, and new ones to pieces. Accepted: a peer that claims roots is not taken for a fellow. |
| The outside check's node without room | It confirms block 2, since it joined at 1. | Right, and stricter: the confirmation is now asserted. |
| The outside check's judge | Each node's history on its own thread. | As strict. |

### Bugs that reading the changes found

- **A request for an old block could cost sound pages.** Serving it used the retries of recovery, and a folder has one list of failed reads. A serving thread emptied that list during a mend, which then took an outage of the disk for damage. Old blocks are now read once. The test is in `mending.rs`.
- **One peer could keep a node syncing beside three honest ones.** Those that had its next block were spared the heal, also when the lookahead was full and no block was being fetched. With that peer dragging out the heal, the node took 47.8 s, and now takes 3.4. The test is in `live_chain/`.

Two more were fixed from the reading alone, and got their tests afterwards: old blocks could have a validator's block refused for room, and answers with only a header could put off a heal.

## The tests that changed with the undo log

| test | change | finding |
|---|---|---|
| `crashes.rs` | "At most one root is held" became "the oldest hashes whole". | Right: the rule changed. The roots between are not hashed there; `undo_log.rs` reads all of them. |
| `mending.rs` | Its store loses its undo files first. | **Weaker:** two of its tests fail with those files, on pages that only earlier roots read. Both now have a twin in `undo_log.rs`. The one in a heal flips a bit: with an unreadable record it failed, since the repair gave up the sector, and pages of the base with it. |
| `recovery.rs` | No bit is flipped in an empty file. | As strict. |
| The fuzzer's check that roots outlast a kill | It was off for all of an opening that began in a heal, or freed all room. | **The first hid a real loss,** which is fixed, and that excuse is gone. The second is by design, and now excuses only the roots up to that moment. |
| `thin_uplinks.rs`, `unchecked.rs` | Known issues lost their prefix. | Stricter. |
| The simulator's crowds, `few_fellows.rs`, `lost_blocks.rs`, `access_lists.rs`, `block_memory.rs` | New tests, a new name, a new message. | No limit or seed changed. |

## After that audit

| test | change | finding |
|---|---|---|
| `no-room-confirmed`, from outside | The node confirms the block after its join, since it cannot confirm the one that it joined at. | As strict. The confirmation is now asserted. |
| `a_crowd_that_has_every_piece_finishes…` | Before it first landed, the server's death moved from a fixed time to when it has sent 2.5 copies. | The fixed time did not ensure that the crowd had every piece. This does not either, and is later than need be: the moment when the last piece has only one holder is not tested. |
| `under_two_copies_cross_the_link…` | Before it first landed, its limit went from 1.5 copies to 2. | It guards against getting worse. It does not show the aim of 1.3. |
| `dials`, from outside | The first burst may have 64 dials. | That is the code's floor, which the document now states. |
| `thin_uplinks.rs` | Its validator signs no chunks again, except in three tests. | As strict as before, but for the two gangs. They hold only if chunks are signed, and each has an unsigned twin that is expected to fail. |

## With the new dispatcher of calls

Someone who wrote none of that change read each of these against its earlier form.

| test | change | finding |
|---|---|---|
| `branches`, from outside | State at `safe` and `finalized` was always refused. Now it is refused while the source names no such block, and is then that block's (P42). | **Weaker.** The source named the node's latest block, so a node that took `finalized` for `latest` could pass the new half. It is now asked two blocks later, and again when the source names an abandoned block. The longer list of reads that must not reach the source is stricter. |
| `a_flood_of_connections_closes_only_its_own_kind…` | The table is given 512 descriptors. | Its assertions are the same, but it now reaches only the limit on descriptors. **A case was gone:** whom the limit of 512 HTTP connections closes, which is the one that a node usually meets. A second test has it. |
| `a_block_that_is_not_held_is_an_error…` | The reads go as one batch, so that they wait for an arriving block once. Four methods more. | As strict: each answer needs the same code and words, and they are counted. |
| `a_malformed_call_is_told_what_is_wrong` | Seven parameters are too many, where five were. | Right: `debug_accountRange` has six. The limit was never by method. |
| The same, and `read.test.js` | The unknown method is `debug_traceCall`, and not `eth_getLogs`. | As strict. `eth_getLogs` exists now, and has cases of its own. |
| `lookups_test.go` | State at `finalized` must fail with "block 0 (0x", and not with "not held". | Stricter about the block, but **looser** about the reason. It now needs both. |
| Every story from outside | None, but a read of one of the next two blocks now waits for up to 2 s. | **Thinner:** the busiest client stood still just when its node was behind. One more client now reads only at `latest`. |

That reader added `hasGoneBackTo` to the outside check's judge, for [one new story](outside-check.md#indexers-and-restarts). A second reader found it right.

## Stories that changed with catching up before voting

Listed by their author. [A review](#a-review-of-the-changes-since-020) has since read them.

| test | change | note |
|---|---|---|
| `pieces-*-lagging`, from outside | `block` had to succeed on a stopped node that has a peer. It must now refuse for that reason alone and name the right block, and succeed once the node has started and heard its peer. | The other commands, and the stories without a peer, are as they were. |
| `follower-handover-alone`, `no-room-followed`, `upgrade-healing` | A node whose named peers are all down had to confirm a new block. It must now refuse, and confirm that block after another crash and `--go-on-from`, still with no peer. | In the last two, the process that confirms is no longer the one that replayed the earlier blocks. |
| P83, in `fellows` | A joiner with no fresh pivot had to refuse every piece. It must now send some, each exact, and refuse every read and every request that names a root. | The promise changed. |
| A lost filter, from outside | A reload no longer excuses it. | Stricter. |
| Three restarts from a damaged node, in `cli/standing.rs` | They add `--give-up`. Two first assert the refusal without it. | The other assertions are as they were. |
| `ops/test` | A console message whose source is `chrome://` no longer fails it. | That is Chromium's own page. Any message of ours still fails it. |
| The outside judge's `no_fresh_root` | Under a root source, the head may also be the node's own stale block of that number, on a branch that the source has left. | It accepts that one true case more, but not while the source is slow, which is where it had failed. |
| The lab's checker, promise 5 | A served root of a dropped block must be that of a held block, by the chain's log. It went by the roots that nodes had named. | Stricter where no node had named the blocks between. |

## Tests that changed with snap/2 and going back

Read by someone who wrote neither the code nor the changes.

| test | change | finding |
|---|---|---|
| `deep_nesting_is_refused…` | A reply of access lists may decode, if the list itself then does not. | Right, since a list is opened only after its hash. But it excused every code, and now excuses only snap's 9. |
| `an_eth_status_with_a_total_difficulty…` | That form is now taken. A Status with two more fields is the one that is turned away. | As strict: that peer is still dropped as useless, and not as a liar. |
| `a_message_that…has_an_unknown_code…` | The unknown code of snap is 10, and was 8. | As strict. `p2p.rs` still asserts that 8 is a breach under snap/1. |
| `TestWeGetToEachNewBranchByItsAccessListsAlone` | The same forks. No byte may be healed, and the disk is verified. | Stricter. The heal after a reorganisation, which it used to reach, is in `snap2_test.go` and `access_lists.rs`. |

**A false alarm, since corrected:** only the time of the pause itself is now left out. With many nodes, the simulator counts a pause as time in which a block should have become durable (`many/node/mod.rs` passes zero to `on_stopped`).
So a power loss at the end of a pause can seem to break promise 3. One of 600 random scenarios appears to be this. Eight others broke it truly, by fetching blocks again for the header of their fellows' pivot, which is fixed.

## The ageing story's codes

The outside check judged six answers of `debug_accountRange` wrong. Its ageing story deleted each code from its own truth, to save memory, and ranges with code were new. Played alone, the story failed three times of three.
It now keeps small codes, and makes large ones again from a seed. A second reader worked out that exactly six of the recorded ranges had such a code, and found the check as strict, with the same sizes and faults.

## Eased tests that were put back after 0.2.0

An audit, by a model that wrote none of them, listed the tests that had been eased since 0.1.0.

| test | now | result |
|---|---|---|
| Promise 3 in the simulator | A block also counts once honest peers have sent all of its chunks. | No loss was found. |
| The search for a gang | It had up to twelve rounds. Now nine seeds have 80 tries each, and three must succeed. | Eight do. |
| Copies over a site's link | Under 1.5, and not 2. | Passes. |
| `few_fellows.rs` | The two earlier workloads run too. | Both pass. |
| Nodes that all heal at once | All must be back in a minute. | They are. |
| Eight joiners whose server dies | The chain wipes storage again. | Passes. |
| Seeds 110129542, 510007326 and 510007338 | Plain tests. | Each passes in 12 of 12 draws. The last two failed in 0.2.0 and were never traced, so their cause may remain. |

`make outside` prints its seed and takes `-seed`, though real time still decides who draws which number. `scripts/test` prints and takes `PROPTEST_RNG_SEED`.

These still fail. No fix was tried.

| case | failures |
|---|---|
| Four far joiners whose server dies, with wipes, in seeds 1 to 40 | 2 and 19 at 700 ms, and 19 at 400 ms |
| The size limit with pages of 4,000 bytes, in 12 draws of each seed | 2000105081364: 9; 403803610: 8; 510000582: 2; 403799912 and 620006464: 1; 403806786: none. The worst is 12% over when it is caught. |
| 620007290, a follower three roots behind | 2 of 12 draws |
| 1000000001074, two heals through one thin link | 10 of 10 draws |

**A wrong guess:** 2000105081364 was thought fixed, since its own draw passes.

## A review of the changes since 0.2.0

A review, by a model that wrote none of them, read every existing test, story, judge and harness that changed from `2747e9ce` to `ce6a2421`. It ran nothing.
Three changes were looser. No promise in `docs/design/promises.md` or `testing/outside/PROMISES.md` became weaker. P83 changed in `docs/design/pieces.md`.

| test | change | verdict |
|---|---|---|
| `upgrade-chunks` | It fails at times, and now needs `-long` as well as `-older`. | **Looser.** It should always be played, with only a released node's wait of 90 s as a known issue. |
| `traps/blocks/during_heals.rs`, `traps/all_or_nothing.rs` | Three crashes also erase the saved head. | **Looser.** Two are in shared functions, so even tests that submit only real blocks have lost the plain crash. Both kinds should run. |
| `no-room-followed`, `upgrade-healing` | A refusal, a crash and `--go-on-from` come before the last block. | The refusal is right. **Looser** in that the process which replayed the blocks need no longer confirm a new one. A peer with nothing to serve could let it. |
| `pieces-*-lagging`, `follower-handover-alone`; one step in `traps/floor.rs`; `--give-up` and the keys' records in `cli/` | A vote needs a peer's word or the operator's. | Right: the old ones voted, or gave up a block, unasked. |
| P83, in `fellows` and `serving/pieces.rs` | Pieces are sent without a fresh pivot. | Right, and as strict about roots. |
| The judge of `root_source` | It takes "is slow" while the story slows the source. | Right: that is the true cause. |
| Late replies, in `requests/tests.rs`, `traps/waste.rs` and `traps/pivots.rs`; a waiting block, in `traps/crashes.rs` | They are kept, and dropped only later. | Right: the old ones demanded that useful data be thrown away. |
| Damage in a heal, in `mending.rs` and `undo_log.rs` | It always goes to a repair. | Right. The base may still be lost only if it needs the record. |
| `agreeOnFailures`, against go-ethereum | The caller returns the gas that it has left. | Right: the old one demanded an estimate far above P147's 1.5%. |
| `ops/test`; the wait in `cli/handovers.rs` | Chromium's own messages and `starting` are passed over. | Right. |
| The known issue of a crowd without its server | Up to 4 of 40 seeds may stick, in each of three plans. | Right, though seed 31 need no longer finish, and only 2, 1 and 0 stick. |
| The simulator's other known issues, promise 3, the search, copies, wipes, `few_fellows.rs` | See the section above. | Stricter. |
| `lists-random`, `orphans`, lost filters, `snap2_test.go`, the store's fuzzer, 160 slots, the sizes of messages, format 11, `CI=1` | Excuses are gone, or cases and checks are added. | Stricter. |
| Bytes for calls in `mending.rs`; a larger store in `snapshots.rs`; reads of the simulated device; `oldest_served`; seeded draws; one thread for a search; the words of two errors; new signatures | They follow the code. | As strict. |

The audit also asked for these, which had not been done: the whole folder in `unchecked_blocks_that_change_every_page…`, a gauntlet that keeps the default number of blocks,
a simulation of unsigned chunks under jitter, and a count of allocations in `block_memory.rs`.

## A review of the later changes

A review, by a model that wrote none of them, read every existing test, story, judge and harness that changed from `ce6a2421` to `1b05b3c7`, two adapted reproducers, and one new test that was lengthened.
It ran nothing. Three changes were looser.

| test | change | verdict |
|---|---|---|
| `slow_readers_do_not_hold_a_fast_newcomer_to_their_rate` | It got 69% of the link where 70% is asked, and now measures 120 s in place of 30. | **Looser.** The longer mean can hide a slow start. The first 30 s should be judged too, as a known issue if need be. |
| `no_sector_of_a_heal_that_has_just_ended…` | It is a known issue. | **Looser.** What it asked for is no bug, though the way it was met was one. Any number of sectors may now cost both roots, and a lost end is sure to be rolled back only in a stopped store. |
| The judge of `no_fresh_root` | It accepts a stale head on a branch that the source has left. | **Looser.** That holds for any length of time beside a healthy source, and the one failure did not need it. The excuse should go. |
| `upgrade-healing`; two tests in `traps/votes/` | A replayed block is applied, but not confirmed until a peer is heard. | Right: the old ones demanded a vote before hearing. |
| Three tests in `cli/handovers.rs` and `cli/trust.rs` | They delete the keys' records before they sign twice. | Right: the old ones needed the bug. |
| `verify` in `cli/standing.rs` | It must fail on a store that has gone back. | Right. |
| `accounts_that_have_lost_the_slots…` | It opens with one root. | Right: the old one needed an opening to forget the largest recent size. The limit is the same. |
| The lab's checker, promise 5 | A dropped root may be served only if a held block shares it. | Right, and stricter where no node had named the blocks between. |
| The reproducers of a heal that cut off held blocks, and of a stranger who took every descriptor | One adds `--go-on-from` and reads `oldest_served`. The other takes all the slots that there now are. | As strict: their verdicts are unchanged. |
| Two known issues in `cli/`; `upgrade-heard`, `no-room-heard`, `no-room-followed`; plain crashes in heals; the gauntlet; `dump.rs`; `packaging/test` | They assert the fix, or add cases. | Stricter. |
| The wait in `source_faults/heads.rs`; the simulator's validator; new signatures and shared functions | They follow the code. | As strict. |

Of the three looser changes before these, `no-room-followed` and `upgrade-healing` are made good. `upgrade-chunks` still needs `-long`.
The plain crash is back in three tests, one of them a new known issue; the other tests that share those two functions still erase the head.

No promise but P83 became weaker. P10 and P65 now name the shared memory, as their sources did. The results of P29 and P37 name new exceptions.
`docs/reference/rpc.md` now lets a filter leave out blocks that were applied together, which P28 does not.

## After three fixes were undone

A review read the changes from `1b05b3c7` on. It found four looser, and all others as strict, stricter or rightly changed.

| test | verdict | since |
|---|---|---|
| a clock that was once ahead | It had lost its checks of trust and of a handover. | They are back, as the known issue's bounds. |
| the two tests of batches | They had been deleted with the fix. | One is back unchanged, and the other as a known issue. |
| `upgrade-chunks` | Its excuse for a released node's wait also covers clean stops, and callers that never dial again. | Unchanged. |

Nobody has read the tests that were put back.

## A review of the fixes of known issues

A review, by a model that wrote none of them, read every existing test, story, judge, harness and promise that changed from `aaf6ded7` to `893a3702`, and the adapted reproducers.
It ran nothing. Five tests and one reproducer were looser, and one promise is weaker.

| test | change | verdict |
|---|---|---|
| `nothing_is_passed_on_from_a_source_that_changes_once_during_the_call` | Its source refuses batches. | **Looser.** It now covers only the fallback. A batch has one probe, before the question, so three of its four cases would fail there. It should run both ways, with those three as a known issue if need be. |
| `store/tests/block_memory.rs` | It counts allocations, as an audit asked, in place of the process's peak. | **Looser.** The store's own buffers in `files/buffers.rs` are mapped, and no longer count. They should be added, under the same limit. |
| `no_sector_of_a_heal_that_has_just_ended…` | It is plain, and demands a root for every sector. | That is stricter. **Looser** in that only one sector is now checked for sound pages that were cut off. The sweep should count the leaves that are kept. |
| `a_handover_that_was_refused_as_early…` | It has two handovers and a crash, and takes any error when they come again. | **Looser.** It should name the error, and keep the old case, whose first refusal is `FromFuture`. |
| `a_node_is_stuck_only_once_four_whole_passes…` | It has moved to `gain.rs`, and no longer looks for `--peer`. | **Looser.** That advice is still given to a node with two peers, and should be asserted. |
| The reproducer of a batch that trips a rate limit | Its proxy takes batches, and charges each as one call. | **Looser.** It should charge each call, as the new one with a hundred receipts does. |
| "Two valid chains leave a node syncing" (P45) | A submitted rival is only refused if either block is a handover. A peer's misdated one counts once its heirs sign. | **Weaker.** Not to halt is right. But even a sound rival is neither counted nor passed on, as "Two headers for one number" still promises. It should be counted for the alert, and both that promise and P45 should name the exception. |
| The floor | Two more contradictions lower it. | Right: the node has confirmed neither block. |
| `cli/handovers.rs`; `hear_of` and `a_refused_handover_that_is_sent_again…` in `traps/votes/` | Peers are complete, and say goodbye. A resent handover gets another exact error. | Right: the old ones voted on an empty or a dead peer's word. New tests have those cases. |
| `the_block_of_a_receipt_is_not_denied…`; `agreeOnFailures` | A receipt waits for its block. The caller returns the gas that it has left. | Right: the old ones demanded the bugs. A new test has the lost assertion. |
| `limits/transfers.rs` | A fast peer overtakes where it evicted, and a sender has no line. | Right. Eviction, and room for a reply, are asserted in new tests. |
| The known issues of a torn mark, and of a gang in the pool for servers | The store may refuse to serve. The honest servers deliver bytes. | Right: a node asks `ensure_recovered` too, and only bytes tell a server from a gang. |
| `a_crowd_that_has_every_piece_finishes…` | If a seed is not staged, the next one runs too. | As strict: the old seeds must still finish, and only the staging chooses a seed. |
| The reproducers of votes, of a lost index, and the others of the root source | They delete the keys' records, add `--go-on-from`, let `block` refuse, have their own ports, or pass batches on. | As strict: their verdicts are unchanged. |
| A file of a twin; `routers.rs`; `snap_2.rs`; the mock source; new signatures and shared functions | They follow the code. The twin's old case stays as a known issue. | As strict. |
| The other known issues that became plain; small pages; long searches; the price of blob gas; `upgrade-chunks`; `packaging/test` | They assert the fix, or add cases. | Stricter. |
| The promises of voting and of checkpoints; P28, P29 | They cover more. | Stricter. |

`upgrade-chunks` now fails if a caller never dials again. Its excuse still covers any kind of restart.

It then read on to `dc7bae23`, and found one more.

| test | change | verdict |
|---|---|---|
| `a_named_peer_that_is_empty_counts…`, and the promise of a witness | An empty `Holding` is enough, with no `Stored`. | **Looser.** The old assertion is reversed, so a named peer of 0.1.0 or 0.2.0 counts before its store is open. That case should stay as a known issue. |
| Two tests in `cli/votes.rs`; the promise of a block that only its date links | They add a reload and a refusal. The block waits for its hashes. | Stricter. |

## A review of the repairs to those fixes

A review, by a model that wrote none of them, read every existing test, story, judge, harness and promise that changed from `dc7bae23` to `b006470b`.
It ran nothing. Two tests were looser, and one promise is weaker. `testing/outside/PROMISES.md` did not change.

| test | change | verdict |
|---|---|---|
| `blocks_from_before_a_peer_was_heard_give_way…`, with three drafts | The case has moved to `such_blocks_are_not_held_up…`, with the opposite assertion. | **Looser.** The node must now confirm its draft of block 1, though its peer's chain ends in another block 1. To keep the data is right, but that needs no vote. The case should be a known issue, and the changelog's "is not confirmed against theirs" should name it. |
| The promise of a block that was applied before a peer was heard | A peer's rival makes the node behind only if it has the newest block's number. | **Weaker**, by that case. |
| `headers_that_wait_behind_a_large_code…` | Its fix was undone, and it is a known issue. | **Looser**, and listed as open. One `no_fresh_root` is enough, and the other reasons may be anything. They should be bounded. The halt during a download, for which the fix was undone, got no test. |
| `blocks_from_before_a_peer_was_heard_give_way…`, with one draft | The node heals only once the peer's chain goes on. | Right: the old one had two nodes swap their blocks. The draft is still refused. |
| `leaveToCommands`, in `upgrades.go` | `block` must refuse a released version's folder, and name its last block. | Right: that was already promised. |
| `a_disputed_head_is_followed…`; `a_shorter_branch_takes_a_node…`; two tests in `last_writes.rs`; the peers in `limit.rs` | They share functions. | As strict. |
| `of_two_nodes_that_lose_each_other…`; the deleted known issue of a reset link; the promise of "in doubt" | A follower confirms nothing after a hang-up. The first test has the deleted one's case. | Stricter. |
| `the_operators_word_counts_at_one_start…`; `calls_that_are_made_together…`; `a_draft_that_is_submitted_after_a_handover…` | They add a reload after a pause, a timeout, and a count. | Stricter. |
| The promises of the floor and of two valid chains | One contradiction fewer lowers the floor. A refused rival is logged and counted. | Stricter. |

Of the looser ones in the section before:

| test | since |
|---|---|
| `block_memory.rs` | Made good: mapped buffers count, under the same limit. |
| `no_sector_of_a_heal_that_has_just_ended…` | Made good: it counts the kept leaves for each sector that leaves no head. |
| `a_handover_that_was_refused_as_early…` | Made good: it names each error, and has `FromFuture` again. |
| `a_node_is_stuck_only_once_four_whole_passes…` | Made good: a new test looks for `--peer`. |
| `a_named_peer_that_is_empty_counts…` | Made good: the released peer is a known issue. |
| `nothing_is_passed_on_from_a_source_that_changes_once…` | In part. What a batch misses is a known issue. But the case that it catches takes any error, and has a source that is behind throughout, not only until it answers. A probe after the question would pass. |
| P45 | In part. The rival is counted. P45 and "Two headers for one number" still name no exception, though it is not passed on and stops no reads. |
| The reproducer of a batch that trips a rate limit | It is not in the repository, and was not read again. |

Since that review, the case of three drafts is a known issue, the test of headers behind a large code bounds its other reasons, the probe's test asserts its error code, and P45's result names its exception. Nobody else has read those four changes.

## A review of the fixes to the known issues

A model that wrote none of them read the changes to existing tests, harnesses, judges and promises in `d76cdaac`, and from `8ad7a9d9` to `5d9a1bec`. It also compared nine adapted reproducers with their originals.
It ran nothing, and its verdicts are model-labelled. The splits of `backends.rs`, `last_writes.rs`, `access_lists.rs` and `budgets.rs` lost no test.

| test | change | verdict |
|---|---|---|
| `upgrade-healing`, `upgrade-heard` | With no peer, the node had to confirm nothing. It must now confirm each block up to its saved handover. | **Looser.** Only dates vouch for most of those blocks, so a second one with an early date would be confirmed too. The stories should offer one and demand its refusal, as a known issue if need be. Past the handover they are stricter: nothing may be written. |
| `such_a_block_is_not_confirmed_for_an_echo…` | It is renamed, and the empty peer no longer shows the draft's header. | **Looser**, and not listed by its author. It now asserts that the draft is shown to nobody, but a peer may get it elsewhere. The echo should come back, with the refusal after it. |
| `random_networks_keep_every_promise_and_converge` | It failed when 400 seeds had no "changes hidden", and now runs up to 4,000 to meet each event. | **Looser** outside CI: an event may become ten times rarer unnoticed. The others should be demanded of the first 400, and that lie should be staged. |
| The check of a block's logs, in `rpc.md` (P104) | Logs that are too many for one answer are not compared with the bloom. | **Weaker**, and not listed as open. A backend without its receipts is believed, where the call failed. An empty answer that the bloom allows should be an error, or P104 and the known issues should name the case. |
| P37; `loser`; `relay.go`; `submit_block`; `after_a_pause…`; the tests that expected `Unlinked` | A node that has not heard writes nothing, also at block 0 or under a restart's file. Peers that were silent now answer a request for a header. | Stricter for P123. **Weaker** for P37, whose row rightly says broken. It should also name a node whose only witness is connected but silent. |
| The reproducer of a wrong block after a large heal | Its control takes "needs block", where it demanded a confirmation. | **Looser.** Without `--kept`, a node that confirms nothing passes both runs. The control should demand that the next block is confirmed. |
| The reproducer of a late peer's proof | The rival comes from a peer. A submitted one must be refused. | As strict for passing the proof on. The submitted case is P45's known issue. |
| P45 | The promise has no exception again, and the row says broken. | Stricter. The row omits a peer's misdated handover, which `docs/known-issues.md` has. |
| `a_receipt_waits_for_its_block…`, and that wait in `rpc.md` | It waits only for a block that it has given. | Right, though the promise is narrower: the old wait stalled ethers. A new test has the old case. |
| Three tests in `tenure.rs` | The same peer survives, once a caller has come. | Right: the old ones demanded that a server is dropped for nobody. |
| `cli/votes.rs`; `a_new_network_begins…` | A second block has other changes, or `--instead-of`. Two tests of exemptions gave way to refusals. | Right: the exemptions and `made.json` are gone. |
| Two tests of a range's witness; `send_buffers.rs`; `is_stuck_after`; `routers.rs`; two tests that sign twice | The head's bloom is empty. Buffers hold noise. A pass counts as it begins. The mock counts commands. The keys' records are deleted. | As strict. |
| The seven other reproducers | A copy of the key signs the second block. | As strict. None of the nine was run on a build that has its bug. |
| Three renamed known issues; the lonely seeds; new signatures and shared functions | They follow the code. | As strict. |
| The known issues that became plain; `during_heals.rs`; `upgrade-chunks`; the block log's bound; the probes and the alerts | They assert the fix, add cases, or excuse less. | Stricter. |
| `d76cdaac` | It bounds the reasons, names an error code, makes three drafts a known issue, and adds P45's exception. | Stricter, or as strict. All three tests have since become plain. |

## A review of the repairs that followed

A model that wrote none of them read the changes to existing tests, harnesses, judges and promises from `5d9a1bec` to `4add7df1`.
It ran nothing, and its verdicts are model-labelled. No test that existed at `5d9a1bec` got looser. One new test was eased after it failed, and two promises are weaker.

| test | change | verdict |
|---|---|---|
| P47 | After a refusal for a block's date, a signer needs `--instead-of`. | **Weaker**, and its row rightly says broken. A signer should go on without a person once its clock is right. The row names no test, and `known_issue_a_failed_round_is_replaced…` has no wrong clock. |
| The wide seeds' `checkpoint_bytes`; P18 | Four seeds failed, and the limit was raised by one code for all. | **Looser** than as first drawn, though a known issue runs those four and bounds the excess. P18 still says held, and `promises.md` says "never". The node should keep the drawn limit. Until then, P18 should say broken and name that test. |
| The judge of lag, in `convergence.rs` | A wide seed failed, and lag is not judged while links are slow. | **Looser** than as first drawn, for wide seeds only. That seed's link could not carry the chain, but any slowing is excused. Only a rate below the chain's should be. |
| `a_client_that_polls_for_a_receipt…` | Its block no longer comes during the call, and a second question to the source fails. | As strict: a wait ends in a second question. Two other tests demand the receipt once the block has come. |
| `a_follower_keeps_its_blocks_when_the_validators_begin_again…` | It adds a backup, and demands the proof of two chains. | Stricter. Not listed by its author. |
| The lab's `notice_slander`; `honest`, in `answers.go` | An honest node may not call another a liar. | Stricter. "Other files" excuses only the new check. |
| `one_clients_calls_take_no_more…`; `a_node_whose_store_is_older_than_a_handover…`; the unit tests of `passes.rs` and `doubt.rs`; the courted seeds | A message, a shared setup, a field that has gone, and an end where the wide seeds begin. | As strict. Not listed by their authors. |
| The promises of a node that has not heard, and of the floor; a receipt's wait | A saved handover is no word. More blocks are kept. It also waits for a block that the node has heard of. | Stricter. |

Of the looser ones in the section before:

| test | since |
|---|---|
| `upgrade-healing`, `upgrade-heard` | Made good: with no peer, the node must confirm and write nothing. `a_saved_handover_is_no_word_from_a_peer` offers a second block with an early date. |
| `random_networks_keep_every_promise_and_converge` | Made good: the first 400 seeds must have the other events, and "changes hidden" is staged in a test of its own. |
| The check of a block's logs (P104) | Made good: an empty answer that the bloom allows is an error, with a test. |
| The echo, now in `such_a_block_is_shown_to_no_peer…` | **Not restored.** The empty peer echoes block 0, not the draft. Its author holds that a peer which shows the draft is a real witness. The test should show the draft's header and demand the refusal, as a known issue if need be. |
| P37 | In part. Its row names silent witnesses, and P45's names a peer's misdated handover. Both are still broken. |
| The reproducer of a wrong block after a large heal | **Not restored.** It is unchanged, and not in the repository. Without `--kept`, its control should demand a confirmation. |

## A review of the repairs to root sources, going back and dropped records

A model that wrote none of them read the changes to existing tests, mocks, judges and test scripts from `4add7df1` to `a5f1847c`, and the new tests.
It ran nothing, and its verdicts are model-labelled. The splits of `votes.rs` and of the simulator's `tests.rs` lost no test.

| test | change | verdict |
|---|---|---|
| The simulator's bound on a store's memory | Seed 740000829 failed, and every seed now gets 448 bytes more for each old block. | **Looser.** The seed passes for that, and not for the fix, as its record says. The store itself counts those blocks, so this bound cannot catch one that keeps too many. The share should come from a setting. Only a unit test of the default checks the fix. |
| `scripts/test` | A test of heavy calls failed under load, and two such tests now run by themselves. | **Looser** in timing, with the same limits on memory. Eight calls still get HTTP 408 beside a busy thread, and no test shows that any longer. It should be fixed, or have a known issue's test. |
| `nor_does_one_that_was_ahead_for_the_handover_itself` | It demanded an equivocation at once. As a known issue, it demands that there is none until a later header comes. | **Looser.** A second chain that has stopped is no longer found. The fix was undone, since it halted nodes whose clocks are behind. `docs/known-issues.md` says so, and P45's row should too. A new test has a chain that goes on. |
| `the_hash_of_an_old_block_is_asked_for_once` | It is deleted, with the cache that it tested. | **Looser** for a block by number: the second request may now fail at a late backend. That is deliberate, since a wrong hash stayed. For `BLOCKHASH`, the tests in `old_hashes.rs` are stricter. |
| `known_issue_a_confirmed_block_is_confirmed_again…` | It became three tests, in which the node asks for the headers between. | Stricter, but **one case is gone**: those headers come unasked, by gossip, and the block is then confirmed. |
| `a_node_that_gains_on_the_chain_after_a_pause…` | It judged every gap between calls. It now skips the first, and ends once two in a row come to 433 ms. | **Looser** than as first written. One slow round excuses all later calls, so it can pass with no gap judged. It should demand a least number of judged gaps. |
| `restarts_do_not_forget_a_reorganisation…` | The third case has one restart, where it had two. The new branch comes block by block, where it came at once. | **Looser** than as first written, and neither commit says why. Both earlier cases should run as well. |
| `so_do_two_that_have_lost_an_account…` | Its block rewrote all of a contract's slots, and now deletes one. | **Looser** than as first written. The first case falls under the known issue's words, but that test has the small block too. |
| `kept`, in `history.go` | It failed once, and now holds a status only against requests that were sent after that came. | Looser, and right: either of two overlapping requests may be answered first. Nothing else is excused. |
| `a_saved_handover_does_not_overrule_the_operator` | It is renamed. The node stays behind despite the flag, and the flag is not spent. | Right: the old one demanded the bug. A new test demands that the second block is refused. |
| The mock source's batcher | It no longer sees the handshake's batches. | As strict for the old tests, where those calls came singly. But no test there can refuse or split these batches, or give them to another backend. |
| Three tests in `released.rs` | Inventories are erased, where one bit was flipped. | As strict: the damage is greater. A new test demands the root after the flipped bits. |
| `no_logs_from_such_a_block_are_an_error…` | It is now called a known issue. | As strict. It also guards P104, so a fix must keep its refusal of an empty answer that is wrong. |
| `a_follower_keeps_its_blocks_when_the_validators_begin_again…`; shared functions in `late_heads.rs`, `streams.rs`, `forks.rs`, `chain.rs` and `access_lists.rs` | They are moved or shared, or follow the code. | As strict. |
| The judge of lag, in `convergence.rs` | It excuses only a link that is slower than the chain. | Stricter. |
| A reload on a stalled disk; two tests in `returning_sectors.rs` | They were known issues, and now assert the fix. | Stricter. |
| The static peer that restarts; a block with too many logs; `strays_do_not_pass…`; `old_hashes_test.go`; the alerts; `packaging/test` | They add cases, or excuse less. | Stricter. |

No new test lacks a check. These can fail by timing, or pass without the fix:

| test | why |
|---|---|
| `nor_does_a_stop_while_the_source_hangs` | **A race.** It stops the node as soon as the parent is asked for. Another thread saves the head, and neither the stop nor the test waits for that. The stop should. |
| `a_call_at_the_first_block_of_an_unannounced_fork…` | It needs a speed: the mock sleeps for 500 ms, and the node waits for 2 s. A stall of 1.5 s in the mock fails it. |
| `a_node_that_is_stopped_just_after_a_block…` | It takes the warning that no peer has fetched the block for success. A node that waits, but serves nothing, passes. |
| `a_sender_hears_of_a_transaction_that_is_mined_at_once…` | An answer after 2 s needs no block. A node that always waits that long passes. |

Of the looser ones in the section before:

| test | since |
|---|---|
| The judge of lag | Made good. |
| The wide seeds' `checkpoint_bytes`; P18 | In part. P18 says broken and names its test. The limit is still raised. |
| P47 | In part. Its row names a test that has a wrong date. It is still broken. |
| The echo, in `such_a_block_is_shown_to_no_peer…` | **Not restored.** |
