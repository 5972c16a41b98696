# Are the tests that changed since 0.3.0 as strict as before?

When a fault test fails, the system is fixed, and the test's limits, timing, workload and seed stay. A wrong test, or a test of a promise that was changed on purpose, is replaced by one as strict, and someone else checks that.
This is that check, of the changes from `dfd7e469` to `5d54f156`. **The verdicts are model-labelled.** They come from reading the changes; no test was run for them.

Most changes are as strict or stricter. Five limits were eased because parity did not fit, and those do not meet the rule.

## Parity and the size limit

Parity was to fit within the limit of P53. So no change of promise covers these.

| test | verdict | what would make it good |
|---|---|---|
| `a_heal_of_a_quarter_of_the_slots_fits_…`: one of 13 cases is now a known issue, at 103% | **Looser.** A case that passed now fails. It is disclosed, and capped at a 30th over. P53 itself holds, since the node says that it keeps its root. | Free that room in the store, and put the case back. |
| `a_follower_whose_deltas_have_filled_the_disk_…`: the disk is larger by the parity | **Looser.** The fault was eased after the test failed. No test shows what the node does on the old disk. | Let parity give way on a full disk, and restore 1.4 times the flat size. |
| The simulator's bound on the folder counts parity as at most a 60th | **Looser.** It no longer judges the real bytes, which were 1.8% over. Any excess of parity, such as files left behind, is invisible to it. | Count every byte, with stripes scaled to the simulator's files. At least bound the parity by itself. |
| `a_block_that_deletes_from_every_page_…` | **Looser**, by the parity. The whole folder had to fit the smaller state's limit, and now only the larger's. | Have the undo log leave room for parity, and restore the one assertion. |
| `known_issue_unchecked_blocks_that_are_larger_than_the_slack_…` leaves parity out | **Looser**, slightly. Its guard of 185% fired at 186%, as it was meant to. The case failed before too. | Count all files. |
| `a_delta_can_add_split_join_…` leaves parity out | As strict. It measures a delta, by the same bytes as before. | |
| The simulator's bound leaves the header log out | As strict for the new P53. The log has a bound of its own. | |
| Harm also removes the file's parity | As strict: without that, recovery would not be reached. The fuzzer's bad sector and `follower-parity` are stricter. | |

## The simulator, the lab and the outside check

| judge | verdict | what would make it good |
|---|---|---|
| The simulator's `Overdraft` | As strict for the new P53, with one gap. The bound of two states stays, and a kept root must still be whole. But `lost_root` is taken at the store's word. | Allow it only on a disk that the run has harmed. |
| The simulator's `is_not_back`, `descends` and reasons to halt | Stricter. But the excuse for crossing a gap goes by what the node knows, and not by what its peers had. | Ask the model whether an honest peer had the headers. |
| `goOnPastDeafPeers` | **Looser** in what it covers. P37 has changed, so some word is needed. But it is given before every block while a one-way relay is up, even if another peer could answer. Those stories no longer show that a peer's answer is enough. A node that hears nobody must still refuse. | Give the word only after a refusal that names `go-on`, and assert that refusal. |
| `grow` waits for the next second | **Looser.** Its timing changed after `going-back` failed, and a sibling of the same second used to be followed. P115 now says otherwise, and `nothing_is_read_while_the_source_names_a_branch_that_is_not_newer_…` holds the node to that. | Keep such a sibling in the story: expect no read, and then that its child is followed. |
| `upgrade-read` | As strict. The assertions are the same, and the setup now makes their premise true. | Also assert that `block` signs from a folder of 0.3.0 that had no peer. |
| Stories with a root source run only with `--trust-root-source` | As strict for that flag, and **looser for the default**, which no story now checks. Only the gateway's tests, `proved.rs` and the tests with real clients do. | Give the stories' source real hashes, and run them both ways. |
| Relays let headers pass while they withhold state | As strict for the new P45. | |
| `loser`, `halts`, `file-strangers`, `file-rehearsed` | As strict for the new P45 and P13. `loser` is stricter: it asserts the halt and audits the kept block. | |
| The lab's checker: a chain's past, and ageing blocks | As strict. Without a past it judges as before. | |
| `roots_given_up` less those skipped after an absence | As strict: it is the earlier count. The node labels the skips itself. | |

## Parent hashes choose the chain

The tests that had a node leave its block now assert a halt, the kept block and the proof, over a restart. That is **stricter**, and several known issues have become ordinary tests. These are the exceptions.

| test | verdict | what would make it good |
|---|---|---|
| `one_block_under_a_clock_that_is_behind_shortens_no_trust`, and the cases of a header dated 0 | As strict for the new P13 and P47, but **those promise less**. One early date now shortens trust until the next block, and an old stray can halt a node or bar its vote. | The changelog names both rows, but the plan for this release named only P45. Confirm that both changes are wanted. |
| `blocks_that_a_misdated_handover_links_to_…` | **Looser**: three copies of two blocks, where there were two. It no longer asserts that the node is not synced. | Keep a block that comes before its link. |
| `a_declared_header_with_an_impossible_time_gives_way_…` | As strict for the new rule, but it has dropped the check that the new head is announced. | Restore that check. |
| `after_two_headers_for_one_number_nothing_is_read_from_the_history_that_lost` | As strict: a read by number may now also give the winner's value, and never the loser's. The check of `unbroken_from` is gone. | |
| `assert_does_not_go_back` | Slightly **looser**: "at least" the confirmed number, where it was exactly that. | Pass the exact number. |
| `submit_real` hands over the headers when the node is behind | As strict for the new rule. `questions.rs` asserts the refusal without them. | |

## Root sources, and genesis files

| test | verdict | what would make it good |
|---|---|---|
| The deleted tests of probes, witnesses and lag | Judged by the names of their replacements alone. Stricter for wrong answers: each answer must be the true chain's or an error, and a sound source must give every answer. | No replacement names a source that limits a filter's addresses. Add one. |
| The deleted tests of disputes | **Looser.** An orphan was not followed while a backend dissented. Now it is, and a known issue says so. That fits a source that is trusted for its head, but 0.3.0 did better. | |
| The two deleted tests of `traps/root_source.rs` | As strict. `a_source_that_lags_never_takes_the_node_back` has their promise, with a restart. | Add a kill. |
| `someForkTime` in `dump.rs` | Stricter. The unknown setting has moved from the accepted to the refused, by name, and known ones took its place. The changelog says that such files are now refused. | |

## Reproducers that were adapted

A copy is proved fair only if it still shows its bug on the release that had it. That was not tried here.

| reproducer | verdict |
|---|---|
| `second_chain_erases_confirmed_blocks` | Stricter. The verdict is the same, and it also asserts the halt and the recovery. |
| `given-up-chain`, `twin_chunk_list_makes_a_liar`, `restart_from_a_healing_node` | Fair. Each only gives a consent that the setup now needs. |
| `subscriber_loses_logs_unnoticed`, `logs_of_the_abandoned_branch`, and the stand-in for Sepolia | Fair. The fault has moved to the call that the node now makes. The second passes on any error, as it did before. |
| `pinned-denies-transactions`, `filter-skips-heads`, and `ethers_gets_no_events` with invented logs | Fair only for `--trust-root-source`. They say nothing of the default. |
| `rot_in_dead_code_costs_the_root` | **Doubtful.** Only the copy that removes parity stages the fault. It submits all 13 blocks before its verdict, and those might make a store whole that had lost its root. It should verify block 140 first. |

## Not read

The changes to `traps/votes/witnesses.rs` and `cli/votes.rs`; the bodies of `traps/votes/handovers.rs`, of most of `going_back.rs` and of most of `source_faults/`; `testing/interop`; the lab's runner; and a few smaller files.

## Since the review

Three of the five limits that parity had eased are back as they were in 0.3.0: the follower's full disk, the simulator's bound on every byte, and the 185%. [The entry on parity](parity.md#making-room-for-parity) says how, and what became of the other two.

These remedies have been applied. Nobody but their author has read them yet.

| test or judge | now |
|---|---|
| `Overdraft` | A lost root excuses the size only on a disk that the run has harmed. |
| The excuse for crossing a gap | It does not hold once an honest server with those headers has been connected for 10 s without a fault. |
| `goOnPastDeafPeers` | Gone. The word is given only after a refusal that names `go-on`, whose code is asserted. |
| `upgrade-read` | It also asserts that `block` builds on an older folder exactly if that says that it had no peer. |
| P13 and P47 | A stale header shortens no trust, and a peer's misdated block displaces no fresh root. [What hashes cannot restore](the-anchor.md#the-dates-that-are-left) stays changed. |
| `blocks_that_a_misdated_handover_links_to_…` | It asserts where the node is synced, and that this ends. **The third copy stays:** a block that comes before its link is still fetched again. |
| `a_declared_header_with_an_impossible_time_…` | It checks again that the new head is announced. |
| `assert_does_not_go_back` | It takes the exact numbers. |

Two tests changed with those promises. `a_block_whose_date_would_end_all_trust_is_refused` is now `a_block_that_is_dated_a_trust_period_too_early_ends_no_trust`, for a submitted block and for a peer's.
The follower's half of `a_misdated_block_is_applied_and_not_read_…` now asserts that reads go on.

The adapted `second_chain_erases_confirmed_blocks` was not fair after all: on 0.3.0 it stopped at an assertion before its verdict. A second copy shows the loss on 0.3.0 and none on this version, in all three modes.

Twelve more cases could not stage their fault, mostly because parity now mends it. Copies that also spoil the parity, or that heed the key's record, do not show their bugs. The copy of `rot_in_dead_code_costs_the_root` verifies block 140 before it submits anything.
Those copies have not been run on the releases that had the bugs.

The rows on root sources have been mended. `branches` and `going-back` keep a sibling of the same second, and expect no read until its child comes. Those two and `lists` are also played with real hashes under default settings.
There is a test of a source that limits a filter's addresses, and `a_source_that_lags_never_takes_the_node_back` has a kill.

## The second reading

This is the same check of the changes from `286544c9` to `4578a796`, and of `deb2d022`. It covers the remedies above, which only their author had read. The verdicts are model-labelled, and no test was run for them.

No limit, timing or seed was eased in those commits. One limit stays looser than in 0.3.0, the simulator's operator gives up too much, and two changes cover less than they could.

### Looser

| test or judge | verdict | what would make it good |
|---|---|---|
| The simulator's operator | **Looser.** Since `deb2d022` the judge excuses the node's base as well as its highest block. Now the node is also told to give up both at once, even if the base is on the true chain. A node that went back behind that base would pass. The manual has a person name the base only after a second halt. | Name one block at each halt. Excuse a block only if the model says that it was replaced. |
| `a_block_that_deletes_from_every_page_…` | Stricter than at `286544c9`: the excess over the smaller state's limit may now be neither more than the parity nor more than the undo log. Still **looser than in 0.3.0**, by 59,778 bytes or 2.7%, and the known issue that said so is deleted. P53 goes by the largest recent state, so the old test did ask for more than the promise. | Nothing. The true limit is asserted for every byte, so this replacement is accepted. |
| `?discport=0` in the harnesses of the command line, `testing/outside` and `testing/interop` | As strict for each assertion: the nodes have the peers that they had before. **Looser for the default**, since `--peer` now leads into discovery, and no story of faults or votes runs so. | Play one story of votes and one of halts with plain URLs. |
| The simulation of heads, with tags | The seeds, draws and bounds are the same, and it also asserts that each head is of our chain. Slightly **looser** in what it covers: every run now knows the genesis, and none has a file without one. | Give the genesis only to the runs without tags. |

### As strict, or stricter

| test or judge | verdict |
|---|---|
| The follower's full disk, the 185%, and the simulator's bound on every byte | As in 0.3.0 again. The known issue of one large tree is capped at a 50th, where it was a 30th. |
| The rest of `deb2d022` | Stricter. Earlier blocks that were given up are no longer excused, and a file is deleted only if it is really unreadable. |
| `Overdraft`, and the excuse for crossing a gap | Stricter. One failed call to the disk still counts as harm for the rest of the run. |
| `willing` | Unchanged for the old stories. In those named `-proved` it excuses -32603 for a block while the source is away, which the manual allows. It would also excuse a block that the node has proved before. |
| The pending nonce in `lists-proved` | As strict: a count that no transaction explains must be refused with -32001. A node that refused every pending nonce would pass there, so a right nonce rests on the gateway's tests and `senders_test.go`. |
| `gave`, the subscriber's logs, and the sibling of one second | Stricter. The source adds a false size and difficulty, which the node must not pass on. |
| `offerWith` | Stricter than `goOnPastDeafPeers`. Beside a deaf peer the first offer has the patient client's time, and a refusal is excused even if another peer could have answered. |
| `upgrade-read` | Stricter. |
| The simulation of heads without tags | New. A foreign backend comes only once the node has a state, which is the documented limit. |
| The gateway's model | Stricter: its headers now have their true gas and blob gas. Its base fee is always 7, so it does not test how the next base fee is worked out. |
| The misdated blocks of `floor.rs` | Stricter for the new P13. The follower's half is now two tests, which also assert that reads go on. |
| `a_block_that_is_dated_a_trust_period_too_early_ends_no_trust` | As strict for the new P13 and P47. It adds a peer's block and a crash. |
| `assert_does_not_go_back`, the announced head, the misdated handover, and the source that lags | Stricter, as the remedies asked. The third copy of a block stays. |
| Two tests of `net` that now set `discovers: false` | As strict. That keeps their earlier setup. |
| The missing account in `serve` | As strict. The answer by `snap` was changed on purpose, and both encodings are asserted. |
| The imitation of BNB Smart Chain | Stricter. |
| The splits of `validators.rs` and of the simulator's joiner | No assertion was lost, by a comparison of their sorted lines. |

### The adapted reproducers

| reproducer | verdict |
|---|---|
| `second_chain_erases_confirmed_blocks` | Fair, and stricter: it also looks for the balance on the disk. |
| The seven cases of root sources from 0.2.0 | Fair. The stand-in has real roots, and each fault hits the call that the node now makes. Their author saw each show its bug on 0.2.0. |
| `pinned-denies-transactions`, `filter-skips-heads`, `synced_without_storage`, `given-up-chain`, `right_file_is_ignored` | The changes read as fair. But no release shows those bugs, so **a pass is no evidence**. The last also accepts a halt, as the new P45 does. |
| The copies that spoil or remove the parity, or heed the key's record | The changes read as fair, and their verdicts are unchanged. They were not run on a release that had the bug. |
| `scrub_crawls_through_small_codes` | Fair. A mended byte shows as well as a warning that the scrub has got there. |
| `rot_in_dead_code_costs_the_root` | Slightly **looser.** It no longer shows that the node takes its next block, and it looks for "140" anywhere in the output, where a root may have those digits. It should match "block 140", and then submit. |
## Pages with a table, and deltas in memory

These model-labelled verdicts are of the changes to tests that came with [the table](a-table-in-front-of-each-page.md) and with [held deltas](one-read-for-a-cold-change.md). No limit, timing or seed was eased.

| test | verdict | what would make it good |
|---|---|---|
| The kinds 48 and 49 for 1 and 2, in five tests and in `Record` | As strict. A search found no test that still picks pages by the old numbers. | |
| `a_heal_of_a_quarter_of_the_slots_fits_…` | **Stricter.** Two known issues are ordinary cases, under the unchanged limit. | |
| `after_a_split` | As strict. It now finds the split in the log, where it guessed it from sizes. The page that it leaves out has a slot of which there is no other copy. | |
| `so_does_one_that_has_a_delta_by_now` | As strict: other keys, and still a lost leaf in a page with a delta. | |
| The counters of `pages/work.rs` | About as strict, with the same limits. They count the sections under an outline, where they counted its inner nodes. A page that is one branch goes uncounted, which is one node. | |
| `sections.rs`, `cold.rs`, the cold fuzzer and the test of `HeldDeltas` | New, and each asserts values or bounds. `SimFs::copy_unsynced` forgets that a disk is cold. | Keep that in the copy. |
| Every test with pages of up to 4 KiB | **Looser in what it covers,** though none has changed. `UNDIVIDED_BYTES` does not scale with `page_bytes`, so only their oversized pages have tables. That is now three of the fuzzer's five sizes, where it was two. | Make it an eighth of `page_bytes`. |
| The sweeps of crashes, sectors and forgeries, and the fuzzer of files | As strict, but their usual pages have no table, and are too small to be read in parts. Their disks are never cold. | Scale `WHOLE_BYTES` too, and sweep one seed with larger pages on a cold disk. |
| The tests of memory | Unchanged, and they count as before. None makes its store cold, so none sees the held deltas, which may take 8/15 of the shared memory. | Run one on a cold store whose deltas fill their room. |
