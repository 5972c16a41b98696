# Bugs

One entry for each: how it showed, its cause, its fix, what that cost, and its test. The first line of an entry says whether the bug is fixed,
and whether a later design has replaced the fix. Its names and figures are those of its day. [The decisions](../README.md) have their own index.

## Open

A test whose name begins with `known_issue_` runs with the others, and is expected to fail. It first asserts that the bug has not become worse, and then fails with a message that `should_panic` names. This table has every such test.

| bug | test |
|---|---|
| [A stop just after a block leaves the follower without it](blocks/stop-strands-the-follower.md) | `known_issue_a_stop_waits_for_a_follower_that_has_yet_to_say_that_it_is_complete` |
| [Two damaged nodes without parity do not mend each other if a block between them has changed the lost slots](damage/pair-a-block-apart.md#what-is-left) | `known_issue_two_nodes_without_parity_mend_each_other_if_the_block_between_them_has_changed_the_lost_slots` |
| [Old blocks that released peers have only on disk can cross a thin link twice](following/old-blocks-come-twice.md#what-is-left) | `known_issue_so_do_those_that_released_peers_have_only_on_disk` |
| [Calls and a root source's answers come on top of `--memory`](ethereum/calls-and-answers-pass-memory.md) | `known_issue_one_heavy_call_takes_more_than_the_least_setting_has_for_it` |
| [A restored node vouches for itself through a follower that has no record of it](blocks/restored-node-without-records.md) | none yet |
| [A call runs at a block whose EVM was seen to differ](ethereum/difference-is-forgotten.md) | none yet |
| [A convoy that loses its fast servers is slow, or never ends](sync/convoy-loses-its-servers.md) | none yet |
| [Four joiners did not finish after their server died](sync/orphans-did-not-finish.md) | the story `orphans`, now and then |
| [A joiner once refused a root that its status named](following/held-root-is-refused-once.md) | none yet |
| [A limit on `eth_call` alone pauses the following](ethereum/sources-that-limit-calls.md) | `known_issue_a_node_follows_a_source_that_limits_only_its_calls` |
| [No call runs if the source takes no block hash in a call](ethereum/sources-that-limit-calls.md) | `known_issue_calls_run_although_the_source_takes_no_block_hash_in_a_call` |
| [ethers misses a block that comes between its first calls](ethereum/ethers-waits-for-another-block.md) | `known_issue_ethers_misses_a_block_that_comes_between_its_first_calls` |
| [Calls that queue behind their client's slow ones get HTTP 408](ethereum/calls-and-answers-pass-memory.md) | `known_issue_calls_that_queue_behind_their_clients_slow_ones_get_http_408` |
| [A pruned backend of another chain with the same id can give the head](../linking-every-head.md#what-is-left) | `known_issue_a_pruned_backend_of_another_chain_with_the_same_id_gives_no_head` |
| [A source that runs no calls cannot show an undescribed fork](../probing-the-evm.md#what-is-left) | `known_issue_calls_stop_after_an_undescribed_fork_although_the_source_runs_no_calls` |
| [One false bloom among true ones hides logs from a search](ethereum/empty-bloom-hides-logs.md#blooms-that-are-false-but-not-empty) | `known_issue_a_search_finds_the_logs_that_one_false_bloom_among_true_ones_leaves_out` |
| [A first join can take the head of a long chain with the same id](ethereum/same-id-gives-the-head.md#a-first-join) | `known_issue_a_first_join_takes_no_head_of_a_long_chain_with_the_same_id` |
| [Reads do not wait for the whole walk of a very deep reorg](ethereum/reorg-beside-a-lagging-standby.md#what-is-left) | `known_issue_reads_wait_for_a_very_deep_reorg_although_its_source_runs_no_calls` |
| [Reads wait only a root interval for a reorg whose source keeps failing](ethereum/reorg-beside-a-lagging-standby.md#what-is-left) | `known_issue_reads_wait_for_a_reorg_although_its_source_keeps_failing` |
| [An orphan that the source names as latest is followed](ethereum/unseen-orphan-is-followed.md#why-the-rest-has-no-fix) | `known_issue_an_orphan_that_the_source_names_as_latest_is_followed_until_the_next_block` |
| [On a busy core, a call keeps plain reads waiting](operating/call-holds-a-lock-at-low-priority.md) | `known_issue_a_call_holds_a_lock_that_reads_need_while_it_comes_last_for_the_processor` |
| [A join that is slower than the state grows says only at times that it is stuck](operating/hopeless-join-raises-no-alert.md) | `known_issue_a_node_that_only_keeps_up_with_a_growing_state_is_stuck_only_at_times` |
| [A heal that never ends on a full processor is not called stuck](../heals-on-a-full-processor.md) | `known_issue_a_node_whose_one_heal_pass_gets_no_further_while_state_trickles_in_is_stuck` |
| [Chosen keys make small blocks slow](room/chosen-keys-make-blocks-slow.md) | `known_issue_no_choice_of_keys_makes_a_page_larger_than_hashed_keys_can` |
| [A store with smaller pages than any node uses can pass its limit](room/smaller-pages-pass-the-limit.md) | `known_issue_pages_smaller_than_a_nodes_keep_those_folders_within_their_limit` |
| [Unchecked blocks that are larger than the slack pass the size limit](room/unchecked-blocks-take-room.md) | `known_issue_unchecked_blocks_that_are_larger_than_the_slack_keep_within_the_size_limit` |
| [A folder of 0.1.0 that loses its snapshot and both inventories can lose its root](../holes-named-by-live-records.md#what-is-left) | `known_issue_one_that_has_lost_its_snapshot_and_its_inventories_keeps_its_root` |
| [A node that gets no blocks does not stay synced if a heal takes about as long as a root is fresh](sync/heal-through-a-thin-link.md) | `known_issue_two_nodes_that_heal_through_one_thin_link_become_synced` |
| [Without access lists, reads stop after a reorganisation](ethereum/reads-stop-after-a-reorganisation.md) | `known_issue_reads_go_back_to_the_common_ancestor_on_a_chain_without_lists` |
| [A crowd that is killed together with its server can stay stranded](sync/crowd-killed-with-its-server.md) | `known_issue_a_crowd_that_is_killed_together_with_its_server_finishes` |
| [A slow heal keeps out blocks that are only just too late](following/slow-heal-makes-a-node-stale.md#what-is-left) | `known_issue_a_slow_heal_does_not_keep_a_node_stale_whose_blocks_are_only_just_too_late` |
| [Blocks lose their priority behind a queue that is not ours](following/blocks-wait-in-the-modem.md) | `known_issue_such_a_downlink_leaves_the_modem_empty_for_blocks` |
| [A node with two slots needs minutes to try dozens of peers](connections/two-slots-among-many.md) | `known_issue_a_node_with_two_slots_tries_44_subnets_within_a_minute` |
| [Old blocks take more memory than the simulator allows a tiny state](room/old-blocks-pass-memory.md#what-is-left) | `known_issue_a_stores_memory_does_not_grow_with_its_old_blocks` |
| [A late peer can cost a join two slow heals](sync/late-peer-keeps-every-pivot.md#what-is-left) | `known_issue_that_peer_does_not_double_the_time_of_a_join` |
| [A crowd that joins a very small state takes over three times its bound](../filling-a-crowds-links.md) | `known_issue_a_crowd_joins_from_two_servers_in_about_the_time_of_one_copy` |
| [A gang that calls on every node gets most of a joiner's dials](discovery/gang-calls-on-everyone.md) | `known_issue_a_clique_that_calls_on_new_bootnodes_before_honest_nodes_do_gets_about_its_share` |
| [One liar can give a new node behind NAT a wrong address for a time](discovery/liar-gets-a-turn.md) | `known_issue_one_liar_cannot_give_a_new_node_behind_nat_a_wrong_address` |
| [A flood of connections can make a peer in a crash loop wait](connections/banned-for-greetings.md) | `known_issue_a_flood_of_connections_makes_a_peer_in_a_crash_loop_wait` |
| [A code that is larger than `--checkpoint-bytes` passes that limit](sync/code-passes-the-checkpoint-limit.md) | `known_issue_a_code_that_is_larger_than_the_limit_on_what_is_not_durable_keeps_within_it` |
| [Many connections of one host fill a thin link](connections/many-connections-fill-a-thin-link.md) | `known_issue_the_kernel_takes_a_buffer_of_requests_from_each_connection_of_one_host` |
| [Wrong unchecked blocks that replace more than the size limit holds stay until a peer comes](blocks/wrong-unchecked-blocks-stay.md) | `known_issue_wrong_blocks_that_replace_more_than_the_size_limit_holds_are_rolled_back_too` |
| [A node confirms no block while a large code holds up its only witness](blocks/large-code-holds-up-a-vote.md) | `known_issue_a_block_is_confirmed_while_a_large_message_holds_up_its_only_witness` |
| [A backup of an earlier release's folder passes for the original](../a-witness-names-its-store.md#what-is-left) | `known_issue_a_backup_of_a_folder_of_an_earlier_release_is_not_vouched_for` |
| [A wiped node goes by one witness of an earlier release](../a-witness-names-its-store.md#what-is-left) | `known_issue_a_node_that_has_joined_does_not_go_by_one_witness_of_an_earlier_release` |
| [One peer's header has a node confirm a draft](blocks/one-header-vouches-for-a-draft.md) | `known_issue_a_draft_is_not_confirmed_for_an_empty_peer_that_shows_its_header` |
| [Under a renewed network file, a restored node refuses the blocks that it lacks](trust/renewed-file-refuses-old-blocks.md) | `known_issue_a_restored_node_takes_the_blocks_from_before_its_renewed_network_file` |
| [An old restart file gives up later blocks that are all dated before it](trust/old-restart-file-erases-blocks.md#what-is-left) | `known_issue_a_restart_file_gives_up_no_later_blocks_even_if_all_are_dated_before_it` |
| [A key that has signed in a rehearsal refuses the real chain's next block](trust/rehearsal-closes-the-real-chain.md) | `known_issue_a_key_that_has_signed_in_a_rehearsal_signs_the_real_chains_next_block` |
| [After a block is given up, a lagging peer can shorten the node's trust](trust/lagging-peer-shortens-trust.md) | `known_issue_a_lagging_peer_does_not_shorten_the_trust_of_a_node_that_has_given_up_its_block` |
| [A power cut can leave the probe for room in the folder](room/probe-outlasts-a-power-cut.md) | `known_issue_a_power_cut_while_a_node_probes_for_room_leaves_no_probe_in_its_folder` |
| [Two synced nodes with one key push each other off their peer, with no warning](connections/twins-get-no-warning.md) | `known_issue_synced_nodes_that_share_a_key_warn_of_that` |
| [The status says `downloading` just after a full disk or a rollback](operating/downloading-after-a-reopening.md) | `known_issue_a_complete_node_is_not_said_to_download_while_its_store_is_reopened` |
| [Without parity, a merged page does not come back after a compaction](../one-recovery.md#what-is-left) | `known_issue_a_merged_page_without_parity_comes_back_from_its_old_pages_after_a_compaction` |
| [A kill can cost the older roots](damage/stop-costs-older-roots.md) | `known_issue_every_held_root_outlasts_a_kill_at_any_call` |
| [A stop after a very large deletion costs the older roots](damage/stop-costs-older-roots.md) | `known_issue_every_held_root_outlasts_a_stop_after_a_block_that_destroys_many_pages` |
| [A reader of a tiny store takes a bad sector for an outage](damage/fuzzer-meets-two-refusals.md#what-is-left) | `known_issue_a_reader_of_a_tiny_store_tells_a_bad_sector_from_an_outage` |
| [A joiner collects no code, and can pass its size limit](room/unnamed-code-outruns-its-collection.md#what-is-left) | `known_issue_a_joiner_keeps_within_its_size_limit_while_blocks_replace_much_code` |

The outside check excuses one more, [a bug of 0.1.0 and 0.2.0](connections/dead-peer-cannot-return.md), in its upgrades from those releases.

## Blocks

Applying, confirming and taking back blocks; two headers of one number.

- [A block of a second chain is fetched again and again](blocks/misdated-rival-is-fetched-again.md)
- [A node that has given up its block fetches saved blocks again after a crash](blocks/saved-blocks-after-giving-up.md)
- [A validator's node confirms no block while it sends a large code to its witnesses](blocks/large-code-holds-up-a-vote.md)
- [A block of an abandoned branch was passed on, and an old block was said not to have come](blocks/abandoned-block-passed-on.md)
- [After a large heal, a block that leaves out what the heal wrote is confirmed](blocks/block-confirmed-after-a-large-heal.md)
- [A wrong block was confirmed for a root that a heal had brought](blocks/block-confirmed-for-a-heals-work.md)
- [After a kill in the pieces, another block was confirmed whose state was nowhere](blocks/block-confirmed-over-pieces.md)
- [A wrong replay that deleted a large tree cost all held roots](blocks/wrong-replay-with-a-deletion.md)
- [One node refused a block that another confirmed](blocks/block-without-its-code.md)
- [A repeated round without a key made another block if the parent's clock was ahead](blocks/repeated-round-makes-another-block.md)
- [A handover on a network without a trust period jammed the key](blocks/handover-jams-the-key.md)
- [`block` gave the token to any listener, and signed the root that it named](blocks/block-trusts-any-listener.md)
- [A node refused its own time as a timestamp](blocks/own-time-is-misdated.md)
- [A node built on a block that its restart file gives up, and a halted node said that it votes](blocks/header-on-a-given-up-block.md)
- [A header was given for signing just after a pause](blocks/header-after-a-pause.md)
- [A proposal read a state from before a confirmed block, and on a halted node](blocks/proposal-reads-an-earlier-state.md)
- [A block that did not fit undid every heal, as long as it was submitted again](blocks/block-without-room-undoes-heals.md)
- [A block in pieces was confirmed before it was declared](blocks/confirmed-before-declared.md)
- [A node that had heard from no peer confirmed any block from before its start](blocks/confirmed-before-hearing.md)
- [A block was made from the stopped node of a released version](blocks/released-folder-votes.md)
- [A full disk kept a key from signing its number again](blocks/full-disk-locks-the-key.md)
- [A block that was never confirmed did not give way to the network's](blocks/unconfirmed-base-stays.md)
- [Any peer's word counted as having heard from the network, and for ever](blocks/heard-was-a-latch.md)
- [A confirmed block was never passed on if its node restarted first](blocks/confirmed-block-not-passed-on.md)
- [The loss of the mark and of the last files could take a node back behind a confirmed block](blocks/confirmed-block-only-in-the-log.md)
- [A confirmed block was not passed on if the node knew its number in another form](blocks/confirmed-twin-not-passed-on.md)
- [A damaged node could heal only to the rival of its confirmed block](blocks/damaged-node-heals-to-a-rival.md)
- [A damaged node called a right block wrong, and confirmed a wrong one](blocks/damaged-node-judges-blocks.md)
- [A damaged store healed back to a stale root, and fetched its blocks again](blocks/damaged-store-heals-backward.md)
- [A half-healed node confirmed blocks that its commands did not see, and blamed a right one](blocks/half-healed-node.md)
- [A heal took a node from its confirmed block to another of that number, which it had only heard of first](blocks/heal-to-a-stale-rival.md)
- [After refusing a block, a node healed back and erased a confirmed one](blocks/heals-back-after-a-refusal.md)
- [A node passed on a block that had lost to another of its number](blocks/kept-loser-passed-on.md)
- [The last number was signed again from a disk that was one block old](blocks/last-number-signed-again.md)
- [A node that left a block for another of its number forgot all that it had confirmed](blocks/loser-takes-the-floor-along.md)
- [A node that had lost several confirmed blocks forgot the last when it was given the first again](blocks/lost-blocks-forgotten.md)
- [A block in pieces destroyed the confirmed state before it](blocks/pieces-destroy-the-state.md)
- [A large block with a wrong root was refused, applied, and later confirmed](blocks/refused-block-applied.md)
- [A refused block was confirmed once the node was past its number](blocks/refused-block-confirmed-later.md)
- [A block was "refused" although it was applied and passed on](blocks/refused-though-applied.md)
- [A peer's blocks, or a full disk, made a replaced block final](blocks/replaced-block-made-final.md)
- [Blocks that ended a heal were not kept for peers](blocks/replayed-blocks-not-kept.md)
- [A block that was confirmed on its second submission was not passed on after a restart](blocks/resubmitted-block-not-saved.md)
- [A node left the block that it had applied for another of that number, which it had only heard of first](blocks/stale-loser-of-the-same-root.md)
- [An unchecked block that was sent again was refused, and applied all the same](blocks/unchecked-block-sent-again.md)
- [A block with a wrong root stayed for good in a node whose heal had replaced its root](blocks/unchecked-block-stays.md)
- [A restart at the end of a heal declared a block that nothing had checked](blocks/unchecked-twin-declared-after-a-restart.md)
- [A node was synced at a block that nothing had checked, since it claimed the right root](blocks/unchecked-twin-declared.md)
- [The winning block of a number was dropped and fetched again](blocks/winning-block-dropped.md)
- [A peer's block with a wrong root could replace the last complete state](blocks/wrong-block-replaces-the-base.md)
- [A peer's block with a wrong root could still replace the state before it](blocks/wrong-block-takes-the-base.md)
- [A block that had been confirmed was called refused](blocks/confirmed-block-called-refused.md)
- [A handover of over 32 KiB from `block --key` was refused](blocks/large-handover-refused.md)
- [A node that was shown the winner and its child confirmed the loser's child](blocks/losers-child-confirmed.md)
- [A node that had not caught up signed and confirmed a number again](blocks/old-disk-votes.md)
- [A stranger at block 0, and a peer of 0.2.0 in repair, counted as word of the network](blocks/empty-peers-as-witnesses.md)
- [A node with a slow clock voted far behind its peer](blocks/slow-clock-votes.md)
- [A node voted below a handover that it had saved](blocks/saved-handover-did-not-count.md)
- [A restart's file let a node vote unheard at every start](blocks/restart-was-a-standing-word.md)
- [`block` built on the backup of a released node](blocks/released-backup-votes.md)
- [`block` said that a node without peers had not heard from one](blocks/lone-node-said-to-wait-for-a-peer.md)
- [A follower erased its blocks when the validators began again from an old disk](blocks/follower-erases-its-chain.md)
- [A node confirmed blocks until it noticed a cut](blocks/stale-word.md)
- [A second block was refused, and confirmed when it was sent again](blocks/refused-rival-vouches-for-itself.md)
- [The upgrade made a stray unchecked block final](blocks/upgrade-makes-a-stray-block-final.md)
- [A node that was upgraded in a large heal refused the blocks that it asked for](blocks/upgraded-heal-refuses-its-blocks.md)
- [Wrong blocks that had to be written unchecked stayed until a peer healed them](blocks/wrong-unchecked-blocks-stay.md)
- [Three ways past the guards of voting](blocks/gaps-in-the-guards-of-voting.md)
- [After a handover, a block that was sent to a node with a stalled disk got no answer](blocks/handover-hangs-on-a-stalled-disk.md)
- [After a heal, a node no longer confirms a block that it had confirmed](blocks/heal-unconfirms-a-block.md)
- [A stop just after a block leaves the follower without it](blocks/stop-strands-the-follower.md)
- [Gaps in what a node does when validators go back](blocks/gaps-in-going-back.md)
- [A round could not be repeated once the key's folder was read-only](blocks/read-only-record-bars-a-round.md)
- [One peer's header has a node confirm a draft](blocks/one-header-vouches-for-a-draft.md)
- [A key that missed a handover signs a number below its highest](blocks/key-missed-a-handover.md)
- [A node confirmed blocks on the answers of peers that did not hold their parent](blocks/witness-believed-on-a-number.md)
- [A stranger made a node with an old disk vote, and ended `go-on`](blocks/stranger-was-a-witness.md)
- [After its store was reopened, a node took an old answer for a new one](blocks/old-answer-counted.md)
- [The only bootnode voted from an old disk](blocks/only-bootnode-votes.md)
- [The first block after a restart of the network was never confirmed](blocks/restart-is-never-confirmed.md)
- [A healed peer, and a new peer with `--plain-snap`, did not count as witnesses](blocks/sound-peers-did-not-count.md)
- [`go-on` ended too early before planned work, and outlasted a clock that was set back](blocks/go-on-ended-wrongly.md)
- [A halted node said that it confirms blocks](blocks/halted-node-said-it-votes.md)
- [One block that was dated in the future stopped all votes](blocks/misdated-block-stops-the-votes.md)
- [A node that named only bootnodes did not dial them for a vote](blocks/bootnode-was-not-dialled-for-a-vote.md)
- [A new network file stopped the votes of a node that names no peer](blocks/reload-stops-a-lone-node.md)
- [A wiped witness joined from a lagging node, and vouched for it](blocks/wiped-witness-echoes.md)
- [A restored node vouched for itself through its follower](blocks/restored-node-vouches-for-itself.md)
- [The record of a wiped witness outlasted the header that it rested on](blocks/record-outlasts-the-header.md)
- [A node that ran `init` again went by a peer that had stopped at block 0](blocks/init-again-at-block-0.md)
- [A new node never voted while one of two bootnodes was dead](blocks/new-node-beside-a-dead-bootnode.md)
- [`go-on` just after a block ended at the next answer](blocks/word-just-after-a-block.md)

## Trust

- [A lone node that lost `validators.rlp` could make no block](trust/lost-record-of-handovers.md)
Validators, handovers, network files, restarts of a network, and clocks.

- [After a block was given up, one fault lowered the floor](trust/floor-falls-on-a-new-chain.md)
- [A node confirmed a block that it had never checked](trust/unchecked-block-is-confirmed.md)
- [One unreadable sector made a follower a confirming node for good](trust/bad-sector-makes-a-follower-wait.md)
- [After eight heals a node denied a block that it had confirmed](trust/checked-block-is-forgotten.md)
- [An old restart file erased blocks that were confirmed after it](trust/old-restart-file-erases-blocks.md)
- [A follower crossed to a second chain on a timer](trust/follower-crosses-to-a-second-chain.md)
- [One failed write of a header stranded a peer](trust/lost-header-strands-a-peer.md)
- [A block from another network file passed for an equivocation](trust/foreign-block-accuses-the-validators.md)
- [After `--give-up-block` a node healed, and refused reads](trust/conflict-outlasts-giving-up.md)
- [A handover that was dated a day ahead halted a node](trust/fetched-future-handover-halts.md)
- [A joiner did not go on to a restarted chain that stood still](trust/joiner-ignores-a-restarted-chain.md)
- [A reset left a network that took no block](trust/reset-keeps-the-old-epoch.md)
- [After a block is given up, a lagging peer can shorten the node's trust](trust/lagging-peer-shortens-trust.md)
- [A node went back from a misdated root to its own ancestor](trust/ancestor-unseats-a-misdated-root.md)
- [A confirmed block that was dated before its parent was erased](trust/block-older-than-its-parent.md)
- [Beside lagging peers, the blocks before a misdated handover were fetched again](trust/blocks-before-a-handover-fetched-again.md)
- [A node that was away threw out the fresh blocks before a misdated handover](trust/blocks-before-a-misdated-handover.md)
- [A read error between two failed writes cost both copies of the validators](trust/both-copies-of-the-validators-torn.md)
- [A clock that had been ahead since the start was only suspected](trust/clock-ahead-since-the-start.md)
- [A key got two records, and signed a number twice](trust/key-gets-two-records.md)
- [The library guide's steps let a key sign two handovers with one number](trust/guide-signs-two-handovers.md)
- [A key signed past its own handover, and then a rival of it](trust/key-signs-past-its-handover.md)
- [A clock that was once ahead lengthened trust, and spoiled `network current`](trust/clock-once-ahead.md)
- [A clock that had been ahead left a node stuck after it was set](trust/clock-was-ahead.md)
- [A clock that was once ahead hid a second chain](trust/clock-once-ahead-hides-two-chains.md)
- [A crash shortened the trust by up to a 64th of its period](trust/crash-shortens-trust.md)
- [A network file with a damaged handover was taken, and a misdated one was dropped from it](trust/damaged-handover-in-the-file.md)
- [A file from a node that had heard a handover, and not applied it, stranded the heir](trust/file-before-the-handover-is-applied.md)
- [A network file carried only the newest 256 KiB of handovers](trust/file-carries-few-handovers.md)
- [Damage put the floor back on a chain that was given up](trust/floor-of-a-chain-that-was-given-up.md)
- [After `network restart`, a node read from the chain that was given up](trust/given-up-chain-read.md)
- [A node declared a block that the restart of its network had given up](trust/given-up-tip-declared.md)
- [The header on disk was not checked against the network file](trust/header-on-disk-unchecked.md)
- [A node that had lost its handovers erased the blocks after them](trust/heals-back-without-handovers.md)
- [A new validator could not join with a current network file](trust/heir-cannot-join.md)
- [A valid network file could not join from peers that began with later ones](trust/later-file-strands-a-joiner.md)
- [Commands refused a synced node that had lost its saved blocks before a restart of the network](trust/lost-block-outlives-a-restart.md)
- [A restarted node confirmed a misdated block, and then undid it](trust/misdated-block-undone.md)
- [A node did not take a restarted network's file](trust/new-file-not-taken.md)
- [A failed save could bring back an older copy of the validators](trust/older-copy-of-the-validators.md)
- [An older network file of the same chain cost confirmed blocks](trust/older-file-costs-blocks.md)
- [A restart made a node forget an equivocation](trust/proof-forgotten.md)
- [The proof of an equivocation hardly spread](trust/proof-not-passed-on.md)
- [A refused handover that was sent again halted the network](trust/refused-handover-halts.md)
- [Under a renewed network file, a restored node refuses the blocks that it lacks](trust/renewed-file-refuses-old-blocks.md)
- [A key that has signed in a rehearsal refuses the real chain's next block](trust/rehearsal-closes-the-real-chain.md)
- [The blocks of a rehearsed restart counted under the real one](trust/rehearsed-restart-counts.md)
- [One failed read made a node give up a good network file](trust/reload-blames-the-file.md)
- [A restart of the network did not give up a block that damage had cost](trust/restart-did-not-give-up-a-lost-block.md)
- [A restart from another node's store did not give up lost handovers](trust/restart-elsewhere-keeps-lost-handovers.md)
- [A network that was restarted from a half-healed node had no state](trust/restart-from-a-healing-node.md)
- [Retired keys got a false root read](trust/retired-keys.md)
- [A network file from just before a handover cost a node with a slow clock its confirmed blocks](trust/slow-clock-costs-a-handover.md)
- [Trust ended two roots too early](trust/trust-ends-early.md)
- [One flipped bit lost the handovers, and a full disk could not take one](trust/validators-damaged.md)
- [A wrong network file, used once, was trusted for ever](trust/wrong-network-file.md)
- [Under a current network file, saved blocks were never applied again](trust/current-file-strands-saved-blocks.md)
- [`finalized` went back to an ancestor that was dated ahead](trust/misdated-ancestor-takes-finalized-back.md)
- [A retired key's block was confirmed on top of its heirs' chain](trust/retired-key-confirmed.md)
- [Just after a restart, a second header for a number was ignored](trust/second-header-ignored-after-a-restart.md)
- [An old file of its own chain ended a sound node's trust](trust/expired-file-ends-trust.md)
- [A network file that was put back was never taken](trust/file-put-back-is-never-taken.md)

## Sync

Downloading and healing: pivots, debts, and who is blamed.

- [After a crash, a peer that was behind had applied blocks fetched again](sync/applied-blocks-fetched-again.md)
- [The first two peers that contradicted a node's own mistake stayed blamed](sync/blamed-before-the-doubt.md)
- [A peer that was blamed for a flipped bit of ours stayed blamed if the pivot moved first](sync/blamed-without-a-proof.md)
- [Two cold joiners took over five times as long as one](sync/cold-joiners-slow-each-other.md)
- [A code that is larger than `--checkpoint-bytes` passes that limit](sync/code-passes-the-checkpoint-limit.md)
- [A peer that sent false storage and hung up was no liar](sync/liar-excused-by-hanging-up.md)
- [An empty block was fetched again after a repair and a power cut](sync/block-fetched-again-after-a-repair.md)
- [A block was fetched again after several faults in a row](sync/block-fetched-again-after-faults.md)
- [Chosen keys made a joiner say that the state would not fit its disk](sync/chosen-keys-seem-endless.md)
- [A crowd that had every code never finished, if there were a few thousand](sync/crowd-forgets-its-codes.md)
- [A crowd that is killed together with its server can stay stranded](sync/crowd-killed-with-its-server.md)
- [A crowd that had every leaf never finished without its server](sync/crowd-is-stranded.md)
- [Nor did one that had restarted](sync/restarted-crowd.md)
- [One large code stalled a crowd for a minute](sync/large-code-stalls-a-crowd.md)
- [Joiners that had met stalled on codes of over 64 KiB](sync/crowd-stalls-on-large-codes.md)
- [A join opened 13 times the debts that it allows](sync/debts-pass-their-limit.md)
- [A healing node was killed for memory, and then at every start](sync/heal-is-killed-for-memory.md)
- [A joiner that went back to its fellows' pivot did not save the blocks after it](sync/shared-blocks-are-not-saved.md)
- [The headers of waiting blocks were not counted](sync/waiting-headers-pass-memory.md)
- [A download was declared at a header before a block that it had applied](sync/declared-below-an-empty-block.md)
- [A storage root that was wrong in memory outlasted the doubt](sync/doubt-keeps-a-wrong-storage-root.md)
- [A refusal as the specification describes it counted as a lie](sync/empty-refusal-is-a-lie.md)
- [A join that had begun never ended while the state was empty](sync/empty-state-ends-no-join.md)
- [A far peer whose first range was nearly empty was taken for useless](sync/far-peer-seems-slow.md)
- [A node with peers in fewer than three subnets never doubted itself](sync/few-peers-no-doubt.md)
- [A resumed download without blocks could go back to its first pivot](sync/floor-stays-at-the-first-pivot.md)
- [A heal by trie nodes cancelled itself](sync/heal-cancels-itself.md)
- [A node that gets no blocks stayed syncing if its heals were slow beside the chain](sync/heal-needs-time.md)
- [A node with many far peers on thin links healed each root too late](sync/heal-outlasts-freshness-among-many-peers.md)
- [A node that gets no blocks does not stay synced if a heal takes about as long as a root is fresh](sync/heal-through-a-thin-link.md)
- [In some states every honest peer was rested after each answer](sync/honest-peers-rested.md)
- [A heal in a hurry asked for more paths than a server looks up](sync/hurry-asks-too-many-paths.md)
- [A heal that was quick because of the hurry ended the hurry](sync/hurry-ends-too-soon.md)
- [A majority that lagged kept a healing node stale](sync/lagging-majority.md)
- [One peer that served each pivot late kept a node from ever being synced](sync/late-peer-keeps-every-pivot.md)
- [True replies were thrown away as late, and asked for again in the same way](sync/late-replies-thrown-away.md)
- [A joiner whose pivot was a losing header waited for a whole window](sync/losing-header-as-pivot.md)
- [A majority that announced only the newest root stopped a join](sync/lost-passes-not-counted.md)
- [With `--roll-forward never`, a very old root wiped a resumed download after a window](sync/no-floor-without-rolling.md)
- [After a restart, one very old root wiped a download](sync/old-root-wipes-a-download.md)
- [One snap/1 peer that never delivered could keep a join from ending](sync/pivot-waits-for-a-silent-peer.md)
- [A late peer that had failed was waited for, and never asked](sync/awaited-peer-never-asked.md)
- [A node never joined from snap/1 peers that were two roots behind](sync/refusal-of-a-new-root.md)
- [A saved block was dropped when the block that it waited for left the window](sync/saved-block-dropped.md)
- [A sketch from an earlier opening made an honest peer a liar](sync/sketch-of-an-earlier-opening.md)
- [A join without blocks did not end while its only honest peer's processor was overloaded](sync/starved-server-stalls-a-heal.md)
- [The vote's turns could keep a slow honest peer from ever getting its heals in a row](sync/turns-starve-a-slow-peer.md)
- [One near peer could void all of a heal's guesses](sync/voided-guesses.md)
- [Blocks that wait had to be sent again after a repair had led back to the base](sync/waiting-blocks-sent-again.md)
- [A flipped bit in the store's own copy of a debt was never doubted](sync/wrong-debt-never-doubted.md)
- [A stop can cost a block that had already been fetched](sync/stop-costs-a-block-in-two-seeds.md)
- [A stop cost blocks that waited for an earlier one](sync/stop-costs-a-waiting-block.md)
- [A node that was over 32 roots behind dropped its saved chunks at a start](sync/saved-chunks-dropped.md)

## Following

Keeping up with the head, and passing blocks on.

- [Stale roots that a node skipped were not counted as given up](following/skipped-stale-roots-are-not-counted.md)
- [Blocks lose their priority behind a queue that is not ours](following/blocks-wait-in-the-modem.md)
- [Followers of one thin server fell ever further behind](following/all-ask-for-the-last-chunks.md)
- [A node that was a block behind when all stopped could not get that block](following/block-lost-in-an-outage.md)
- [A peer that serves a few heals and stops can prolong a jam](following/brief-server-prolongs-a-jam.md)
- [An honest node was called a liar for the chunk list of its own header](following/chunk-list-of-another-header.md)
- [A restart threw away the verified chunks of a block](following/restart-loses-chunks.md)
- [A damaged node far ahead of its peers waits for them, and they for it](following/damaged-node-far-ahead-of-its-peers.md)
- [One peer could make a node on late blocks stale](following/false-heal-makes-a-node-stale.md)
- [One peer can make a node stale if its blocks are five roots late](following/false-heal-on-later-blocks.md)
- [Peers that fetch without a turn can keep followers on thin uplinks behind](following/fetching-without-a-turn.md)
- [Peers that sat on their first request for blocks were asked for nothing for half a minute](following/first-request-for-blocks.md)
- [A gang that asked for blocks kept followers on thin uplinks behind](following/gang-takes-thin-uplinks.md)
- [Followers on thin uplinks fell behind without end](following/jam-on-thin-uplinks.md)
- [A large block went stale if its only holder's replies jittered](following/jitter-starves-a-block.md)
- [A node whose peers had no blocks stayed three or four roots behind](following/lag-without-blocks.md)
- [A large block stayed with a slow peer for five roots](following/large-block-waits.md)
- [One bad peer could keep a node on late blocks, beside a peer that had the head](following/late-blocks-hold-a-node-back.md)
- [Laggards' blocks could keep a node a whole short window behind](following/late-blocks-in-a-short-window.md)
- [A busy peer on our side of the modem hides a full uplink](following/local-peer-hides-a-full-uplink.md)
- [Very many posers, or a gang that takes old blocks, can keep followers on thin uplinks behind](following/many-posers.md)
- [A network with time to spare did not come back from an outage](following/network-stays-behind.md)
- [Some nodes whose honest peers have no blocks do not settle near the head](following/no-blocks-and-behind.md)
- [Old large blocks crossed a thin link two or three times](following/old-blocks-come-twice.md)
- [One old block for each root kept a node from healing](following/old-blocks-end-heals.md)
- [Peers that only posed as followers held up every run on a thin uplink](following/posers-hold-up-runs.md)
- [Nodes that restarted together answered several roots behind the network](following/restarted-together.md)
- [A restarted node took its own saved block for the network's head](following/saved-block-taken-for-news.md)
- [A follower never caught up if the network kept under 32 roots](following/short-window-never-catches-up.md)
- [Where no honest peer has blocks, peers that send theirs slowly could keep a node behind](following/slow-blocks-pass-for-a-jam.md)
- [A busy network came back from an outage only just, or not in time](following/slow-recovery.md)
- [A heal that was served slowly made a node on late blocks stale](following/slow-heal-makes-a-node-stale.md)
- [A lag that swung by three roots kept a node waiting for blocks](following/swinging-lag-renews-the-wait.md)
- [Thin uplinks were taken for quick ones, and a quick one for thin](following/thin-uplinks-misjudged.md)
- [A node trailed far laggards by their blocks, beside a peer that had fresh roots](following/trailing-far-laggards.md)
- [A jam on thin uplinks could turn a network to healing for good](following/trailing-offers-end-the-wait.md)
- [Where chunks are not signed, a gang that fetches every block kept followers on thin uplinks behind](following/unsigned-chunks-on-thin-uplinks.md)
- [A node whose heals were late waited for blocks before each of them](following/vain-waits-for-blocks.md)
- [A node that had come back on a slow volume went stale again](following/stale-again-after-a-replay.md)
- [After a crash, a replay of large blocks did not go on without a peer](following/replay-of-large-blocks-needs-a-peer.md)
- [A node on an old disk answered from an old block](following/old-disk-answers.md)
- [A restart hid held roots, and denied confirmed blocks, from before a gap](following/restart-cuts-the-chain-at-a-gap.md)
- [After an outage of all nodes, sound peers repaired nobody](following/restarted-peers-serve-nothing.md)

## Damage

Crashes, bit rot and lost files in the store.

- [An audit passed a page in which the start of a key was wrong](damage/audit-passes-a-moved-key.md)
- [A store that had its root back after damage could lose it in a power cut](damage/base-back-but-not-durable.md)
- [The check after a crash missed a base under a large heal](damage/base-not-checked-after-a-crash.md)
- [Blocks kept a damaged store ahead of the only peer that could heal it](damage/blocks-outrun-the-healer.md)
- [A restart after a chain was given up dropped the new chain's saved blocks](damage/give-up-drops-new-blocks.md)
- [The store's fuzzer took two designed refusals for failures](damage/fuzzer-meets-two-refusals.md)
- [A kill or a stop can cost the older roots](damage/stop-costs-older-roots.md)
- [`eth_getCode` could put a sound node into repair](damage/code-read-as-damage.md)
- [Damage that only a command had met halted the chain](damage/command-meets-damage-first.md)
- [A trial that was taken back on a full disk left the store damaged](damage/cut-leaves-the-mark-ahead.md)
- [A file of a twin store hid sound pages](damage/file-of-a-twin-hides-pages.md)
- [The store's fuzzer once opened without the root that it had held](damage/fuzzer-lost-a-held-root.md)
- [A repair cut off sound pages that no saved block could bring back](damage/going-back-with-no-way-forward.md)
- [After a repair, a node denied blocks that it had confirmed](damage/going-back-denies-confirmed-blocks.md)
- [The loss of the snapshot and of both inventories costs the root](damage/index-and-inventories-lost.md)
- [Damage to the last commit cost a root whose pages were all sound](damage/last-commit-costs-the-root.md)
- [Code that only a lost page named was collected](damage/live-code-collected.md)
- [The loss of a file of the log could cost more than that file had](damage/lost-file-costs-more.md)
- [With a damaged mark, damage to the log passed for a torn write, and no backup could be made](damage/lost-mark.md)
- [One flipped bit in `index` took the root from a store whose log was sound](damage/lost-snapshot-loses-the-root.md)
- [On a full disk that copies on write, damage could pass for a torn write](damage/mark-on-a-disk-that-copies.md)
- [After an opening on a full disk, damage could pass for a torn write](damage/mark-stays-behind-on-a-full-disk.md)
- [A mending that met more damage did not say what it had dropped](damage/mending-not-reported.md)
- [A mending that failed halfway still held a root whose code it had dropped](damage/failed-mending-holds-its-root.md)
- [Mending kept a failed trial, and gave up a sound base](damage/mending-over-provisional-writes.md)
- [A bad sector in a heal that had ended cost its root and the confirmed one under it](damage/middle-of-a-heal.md)
- [A second bad sector was not made good from the saved blocks](damage/second-bad-sector.md)
- [A short disk dropped the blocks that were being applied again](damage/short-disk-drops-saved-blocks.md)
- [Mending dropped a part of what a repair would have refused to drop](damage/mending-drops-part-of-an-outage.md)
- [Records that had been dropped stayed lost when the device came back](damage/dropped-records-come-back.md)
- [Two damaged nodes that were a block apart never mended each other](damage/pair-a-block-apart.md)
- [An unreadable mark stopped a running node's reads](damage/unreadable-mark-fails-a-write.md)
- [One bad sector cost its neighbours too](damage/neighbours-of-a-bad-sector.md)
- [One fault cost a root whose pages were all sound](damage/one-fault-costs-a-sound-root.md)
- [A few seconds of read errors cost a confirmed root](damage/probe-misses-the-device.md)
- [A repair that was interrupted lost the root under a heal of several files](damage/repair-interrupted-in-a-long-heal.md)
- [A store that lost the snapshot of its repair could hold a root with wrong slots](damage/repair-undone-by-a-lost-snapshot.md)
- [Rot in `index`, or in garbage after the snapshot, was never found](damage/rot-that-only-an-opening-meets.md)
- [Two rotted copies of the mark and a full disk held back a confirmed block](damage/rotted-mark-holds-a-block-back.md)
- [A repair's search for deleted pages could take minutes](damage/search-takes-minutes.md)
- [One bad sector brought a deleted page back, and cost a sound root](damage/sector-under-a-clear.md)
- [After a repair, a stray slot kept a store from ever being complete](damage/slot-that-no-heal-removes.md)
- [After two mendings a node said `synced` with a contract's storage gone](damage/synced-without-storage.md)
- [Taking writes back on a full disk damaged the store](damage/taking-back-on-a-full-disk.md)
- [A flipped bit in a header brought back a torn write, and cost a sound root](damage/torn-write-comes-back.md)
- [Beside a running node, a command missed the last block if two copies of the mark had rotted](damage/two-rotten-copies-of-the-mark.md)
- [A full disk served a block, and held it back after a power cut](damage/unsynced-mark-on-a-full-disk.md)
- [A bad sector in the padding of `validators.rlp` failed `backup`](damage/validators-padding-fails-backup.md)
- [One bad sector in a live page costs the root](damage/bad-sector-in-a-live-page.md)
- [An old torn write made the scrub open the root that is kept under a heal](damage/torn-write-opens-the-kept-root.md)
- [A failing backup disk was put down to the node's store](damage/backup-disk-blames-the-node.md)
- [A stream that was made under `nohup` could not be restored](damage/stream-under-nohup.md)
- [Streams that began together failed](damage/streams-lock-each-other-out.md)
- [An interrupted stream kept a whole old store on the disk](damage/killed-stream-keeps-a-store.md)
- [One bad run of 8 KiB cost a lone validator its state](damage/run-over-file-and-parity.md)
- [A first sector with another file's header cost the state](damage/misplaced-first-sector.md)
- [A block was confirmed without parity on a full disk](damage/block-without-parity.md)
- [An unreadable last sector was never written back](damage/last-sector-stays-bad.md)
- [A command could not mend a file whose name had gone](damage/command-loses-parity.md)
- [A new `index` lost its parity to the scrub](damage/scrub-takes-the-new-parity.md)
- [`init` deleted the block log of a store that had lost its log](damage/init-deletes-a-block-log.md)
- [An outage of the disk cost the root under a root source](damage/outage-under-a-root-source.md)
- [Two machines could write to one folder on a share without locks](damage/share-without-locks.md)
- [Rot in the block log and the undo log lay unseen](damage/side-logs-are-not-scrubbed.md)
- [`verify`, `backup` and the scrub checked the kernel's cache](damage/checks-read-the-cache.md)
- [Damage to the end of a heal cost the root under it](damage/end-of-a-heal.md)
- [A start on a full disk skipped the saved blocks for good](damage/full-disk-skips-saved-blocks.md)
- [A repair kept half of the last write, and that cost the confirmed root](damage/half-a-write-is-kept.md)
- [The root that is kept under a large heal was not scrubbed](damage/kept-root-not-scrubbed.md)
- [Losing only the snapshot barred the way back by blocks](damage/lost-index-bars-blocks.md)
- [One bad sector on each node ended the network](damage/one-bad-sector-each.md)
- [A code that over 100,000 accounts named was not restored from the block log](damage/popular-code-not-restored.md)
- [A repair logged "lost 0 pages" when it had lost one](damage/repair-says-it-lost-nothing.md)
- [A power cut emptied a node that was restored by a plain copy](damage/restored-copy-not-durable.md)
- [Rot in code that nothing named cost the root under a heal, and held roots otherwise](damage/rot-in-dead-code.md)
- [A running node did not use its saved blocks](damage/running-node-ignores-its-blocks.md)
- [The scrub crawled through small codes](damage/scrub-crawls-through-small-codes.md)
- [A few seconds of read errors cost a confirmed root](damage/probe-misses-the-device.md)
- [A root whose signers were no longer trusted was not repaired](damage/untrusted-root-is-not-repaired.md)

## Room

- [A cold server passes the least `--memory` while it serves a crowd](room/cold-server-passes-its-memory.md)
The limits on disk and memory, and a full disk.

- [A power cut can leave the probe for room in the folder](room/probe-outlasts-a-power-cut.md)
- [A damaged store passed its size limit, and named a root that it lacked](room/damaged-store-names-a-lost-root.md)
- [The densest blocks and a flood together pass `--memory`](room/block-and-flood-pass-memory.md)
- [The folder passes its limit after a submitted block that is larger than the slack](room/block-larger-than-the-slack.md)
- [A block of many changes took memory on top of `--memory`](room/block-passes-memory.md)
- [A small block of chosen keys had every page written again](room/block-rewrites-every-page.md)
- [Blocks that replaced much code took the folder past its limit](room/unnamed-code-outruns-its-collection.md)
- [The check after a crash listed every small code at once](room/check-lists-every-code.md)
- [Chosen keys make small blocks slow](room/chosen-keys-make-blocks-slow.md)
- [Destroying a tree took memory for each of its pages](room/destroyed-tree-is-listed.md)
- [A repair without inventories left the flat size too small](room/flat-size-after-lost-inventories.md)
- [The layout of a destroyed tree could make the flat size drift](room/flat-size-drifts.md)
- [A state of many small pages can take the folder past its limit](room/folder-passes-a-tiny-slack.md)
- [The data folder passes its limit during a block that deletes from most pages, and with very small pages](room/folder-passes-its-limit.md)
- [A full disk was cleaned only once](room/full-disk-cleaned-once.md)
- [A store whose own garbage had filled a quota waited for ever in a heal](room/garbage-stops-a-heal.md)
- [A heal was not cut into pieces](room/heal-in-one-write.md)
- [A heal that does not fit beside the last complete root replaces it](room/heal-without-room.md)
- [A million small codes took a node past its memory](room/index-of-codes-doubles.md)
- [A large block took a folder past its limit, although cleaning could have made room](room/large-block-meets-garbage.md)
- [A heal of over 64 MiB, or a full disk during any heal, cost the last complete root](room/large-heal-costs-the-root.md)
- [Each lost pass of a heal took more memory](room/lost-passes-take-memory.md)
- [The mark was counted as smaller than it is](room/mark-counted-short.md)
- [A long heal replaced the last complete root for want of memory, though the disk had room](room/memory-costs-the-root.md)
- [A small block that merged many branches took far more memory than a write may](room/merges-pass-the-memory.md)
- [On a full disk, a store whose heal had to be taken back never opened](room/no-room-to-take-back.md)
- [Knowing where old blocks are took memory on top of `--memory`](room/old-blocks-pass-memory.md)
- [A read at an old root copied tens of megabytes](room/old-root-reads-copy.md)
- [One valid block stopped a follower on the advised disk](room/one-write-fills-the-disk.md)
- [Pieces that were smaller than a page wrote it again and again](room/pieces-smaller-than-a-page.md)
- [Blocks that were replayed over a heal took the folder past its limit](room/replays-pass-the-limit.md)
- [A clean restart after a large deletion cost the held roots before it](room/restart-after-a-deletion.md)
- [The flat size of a destroyed tree could be off by more than a percent](room/sample-misses-by-a-percent.md)
- [Blocks that wait for an earlier one could take a store past its bound on disk](room/saved-blocks-pass-the-bound.md)
- [A store that had followed for long kept no old blocks](room/garbage-displaces-old-blocks.md)
- [The scrub kept deleted files open, and filled the disk](room/scrub-keeps-deleted-files-open.md)
- [Accounts that let go of a shared code made every node drop its held roots](room/shared-code-drops-roots.md)
- [Contracts that lost most of their slots kept the folder over its limit](room/shrunken-storage-keeps-its-room.md)
- [A state of small codes did not fit the advised disk](room/small-codes.md)
- [A store with smaller pages than any node uses can pass its limit](room/smaller-pages-pass-the-limit.md)
- [A snapshot could not be larger than 4 GiB](room/snapshot-of-four-gibibytes.md)
- [A folder passed its size limit while it wrote a snapshot](room/snapshot-passes-the-limit.md)
- [A stop waited for all of the compaction before a heal](room/stop-waits-for-compaction.md)
- [The files of a block that was taken back kept their room, and a full disk did not open](room/taken-back-files-kept-their-room.md)
- [Unchecked blocks passed the size limit, took a file each, and stayed if the disk was full](room/unchecked-blocks-take-room.md)
- [Codes that nothing names took memory in proportion to the disk](room/unnamed-codes-take-memory.md)
- [A restored validator's node gave up its confirmed root](room/restored-validator-gives-up-its-root.md)

## Connections

Peer slots, dialling, and what a connection may cost.

- [A joiner whose pivot is replaced can keep only bad peers](connections/refused-pivot-costs-honest-peers.md)
- [Two synced nodes with one key push each other off their peer, with no warning](connections/twins-get-no-warning.md)
- [An honest peer in a crash loop was banned](connections/banned-for-greetings.md)
- [A crowd that read one large code took a whole core](connections/crowd-has-an-answer-made-again.md)
- [A peer that was killed in a large reply could not dial again for 90 s](connections/dead-peer-cannot-return.md)
- [Connections that had closed left a debt under a cap](connections/debt-of-closed-connections.md)
- [After a pause, a node dropped honest peers for the headers that had piled up](connections/dropped-for-piled-up-headers.md)
- [Empty connections from 130 subnets kept a joiner out of an idle server](connections/empty-connections.md)
- [A node with no free slot never got a peer that took over a second to answer its dial](connections/far-peer-loses-every-swap.md)
- [One host kept a synced node unready with requests](connections/flood-of-requests.md)
- [A gang that claimed to hold the state filled the pool for servers that call](connections/gang-fills-the-pool-of-servers.md)
- [A gang kept a slot from every swap by handing it on](connections/gang-hands-a-slot-on.md)
- [The heads of large frames could get an honest peer evicted](connections/heads-of-large-frames.md)
- [An `auth` with an altered first byte was accepted](connections/hybrid-point-in-auth.md)
- [Six idle connections made a server throttle honest joiners](connections/idle-connections-throttle-joiners.md)
- [A new node with few slots was slow to leave peers that lag far](connections/joiner-among-laggards.md)
- [Honest joiners banned each other for a request that was too large](connections/joiners-ban-each-other.md)
- [One connection that never sent its Status took all of `--download-rate`](connections/junk-before-the-status.md)
- [Large answers evicted each other, and no join ended](connections/large-answers-evict-each-other.md)
- [Some liars were dropped without a trace, and one that hung up in time was not banned](connections/liars-not-listed.md)
- [A useful peer that was lost waited for a swap](connections/lost-peer-waits-for-a-swap.md)
- [Many connections of one host fill a thin link](connections/many-connections-fill-a-thin-link.md)
- [With `--listen [::]`, one host counted as any number of subnets](connections/one-host-many-subnets.md)
- [One host could take every file descriptor](connections/one-host-takes-every-descriptor.md)
- [A follower with few slots swapped out its only useful peer](connections/only-useful-peer-swapped.md)
- [A peer that was reading a large answer was dropped as silent](connections/ping-behind-an-answer.md)
- [A node with two slots dropped the prompt peer in the moment that it had found it](connections/prompt-peer-dropped-at-once.md)
- [One burst of dials could make a joiner wait for hours](connections/queue-outlasts-a-burst.md)
- [A redraw took a follower's only server](connections/redraw-takes-the-only-server.md)
- [A node with two slots began its search anew at each start](connections/restart-begins-the-search-anew.md)
- [A follower with two slots dropped its honest server for an empty slot](connections/second-server-dropped-for-nobody.md)
- [Far peers threw each other out a second after they had come](connections/slow-dials-throw-each-other-out.md)
- [A joiner that asked for very small codes was read as slowly as a flood](connections/small-codes-pass-for-a-flood.md)
- [Sybils that queued could rotate out a follower's only source of blocks](connections/source-rotated-out.md)
- [Static peers that were down were dialled past the limit](connections/static-peers-pass-the-dial-limit.md)
- [Sybils that kept asking could keep a joiner out of a server for good](connections/sybils-that-keep-asking.md)
- [A throttle held fast joiners to slow readers' rate, and outlasted a slow link](connections/throttle-outlasts-its-cause.md)
- [Two bad nodes could take every dial of a node that was behind](connections/turned-away-on-purpose.md)
- [A node with two slots can be slow to find the one honest peer among dozens](connections/two-slots-among-many.md)
- [One unanswered request kept a node that was behind from serving at speed](connections/unanswered-request-slows-serving.md)
- [A peer could send unfinished messages without ever being charged](connections/unfinished-messages.md)
- [One stranger could make a joiner's serving threads spin for ever](connections/padded-proof-hangs-serving.md)
- [Slow peers that held every reservation delayed others' large answers](connections/reservations-hold-others-up.md)

## Discovery

Finding nodes, and a node's own address.

- [A flood could leave addresses blocked in discovery until a restart](discovery/blocks-that-never-end.md)
- [A node could stop dialling its bootnodes](discovery/bootnode-forgotten.md)
- [A bootnode that moved was not dialled where its name led](discovery/bootnode-that-moves.md)
- [A node whose UDP port alone was closed was not warned](discovery/closed-udp-port.md)
- [Discovery packets that were costly to read took a whole core](discovery/costly-discovery-packets.md)
- [A node whose IPv6 route led nowhere could not query a bootnode that had both families](discovery/dead-ipv6-route.md)
- [Records that led nowhere were dialled for ever](discovery/dead-records-dialled-for-ever.md)
- [One near host took a core and a half, and most ports, by asking to be dialled back](discovery/dial-backs-take-a-core.md)
- [Discovery did not recover from 90 s without UDP](discovery/discovery-after-an-outage.md)
- [One failed receive left discovery deaf](discovery/discovery-deaf-after-an-error.md)
- [Discovery packets from one address grew a node without bound](discovery/discovery-memory.md)
- [Anyone could act under another node's id in discovery](discovery/discovery-under-another-id.md)
- [A flood of UDP from forged addresses hid the network from a new node](discovery/forged-flood-hides-the-network.md)
- [A gang that calls on every node gets most of a joiner's dials](discovery/gang-calls-on-everyone.md)
- [A gang that had left stayed in a node's samples](discovery/gang-stays-in-samples.md)
- [`--map-port` failed if a router listed an idle WAN service first](discovery/idle-wan-service.md)
- [One liar can give a new node behind NAT a wrong address for a time](discovery/liar-gets-a-turn.md)
- [A machine with only IPv6 could not join by a name that had both families](discovery/name-with-both-families.md)
- [Nodes of one subnet shut each other out of being dialled back](discovery/neighbours-refused-a-dial-back.md)
- [One liar could keep a new node at a wrong address](discovery/one-liar-moves-our-address.md)
- [Listed strangers could keep honest nodes from being pinged](discovery/pings-starved.md)
- [A node whose clock had once been ahead was not found after it moved](discovery/record-from-the-future.md)
- [Any peer could have a node dial third parties, and pass their addresses on](discovery/records-unasked.md)
- [Nodes that were cut off together forgot all other peers](discovery/saved-peers-forgotten.md)
- [A gang that had all the first places could get every dial, for good](discovery/servers-passed-over.md)
- [A stranger could have a node send UDP to its own loopback](discovery/udp-to-own-machine.md)
- [`--map-port` missed the router, or believed one that had opened nothing](discovery/router-is-missed.md)

## Ethereum

Root sources, other clients, and forks of a pinned state.

- [Under a rate, a large block's receipts were never given](ethereum/large-block-is-never-proved.md)
- [The manual's step for a fork took a node's peers away](ethereum/from-source-drops-the-peers.md)
- [A pinned backup ran calls under another fork than its node's `--evm-fork`](ethereum/pin-forgets-the-chosen-fork.md)
- [A described fork counted only from its own time on](ethereum/described-fork-is-ignored-before-its-time.md)
- [The comparison with the source's EVM could be skipped, or could wait behind a client's requests](ethereum/probe-is-skipped.md)
- [One HTTP 429 ended the comparisons of the EVM](ethereum/one-pause-ends-the-comparisons.md)
- [Threads piled up behind the saves of the forks](ethereum/saves-of-forks-pile-up.md)
- [The node did not record which blocks' EVM had agreed](ethereum/compared-blocks-are-forgotten.md)
- [A source that limits or fails only `eth_call` stopped reads, calls or a return](ethereum/sources-that-limit-calls.md)
- [A node's first search for logs failed if the source had pruned old receipts](ethereum/first-search-needs-pruned-receipts.md)
- [A node that came back fetched every missed header](ethereum/return-fetches-every-header.md)
- [Reads went on at an abandoned branch beside a standby that lagged](ethereum/reorg-beside-a-lagging-standby.md)
- [What a source had once said counted for ever](ethereum/failed-source-keeps-its-stance.md)
- [A canonical block that a heal had skipped was `null` by hash](ethereum/skipped-block-is-null.md)
- [Filters and subscribers lost blocks without a word, and got some twice](ethereum/streams-lose-and-repeat-blocks.md)
- [An empty bloom hid the logs of its block](ethereum/empty-bloom-hides-logs.md)
- [A search that was passed on gained an empty list of addresses](ethereum/empty-address-list-is-passed-on.md)
- [A backend of another chain with the same id gave the head](ethereum/same-id-gives-the-head.md)
- [A backend of a longer chain stopped a node that had a floor](ethereum/longer-chain-stops-a-floor.md)
- [The walk to the floor began again at each start, and a pruned source left no way out](ethereum/walk-starts-over.md)
- [A head from the future stopped reads until its date](ethereum/future-head-stops-reads.md)
- [`eth_feeHistory` gave wrong blob fees under a list of forks that was out of date](ethereum/fee-history-has-wrong-blob-fees.md)
- [A listed fork that kept the blob settings stopped all calls](ethereum/right-list-is-contradicted.md)
- [Calls kept the old rules after a fork that nobody had described](ethereum/undescribed-fork-keeps-old-rules.md)
- [A refused send locked its account out](ethereum/refused-send-locks-the-account.md)
- [A stream got an ancestor of its last head](ethereum/ancestor-after-its-descendant.md)
- [The fees and blocks of another branch were given as those of the node's own](ethereum/answers-from-another-branch.md)
- [A backend that had missed a fork gave calls the old rules](ethereum/backend-that-missed-a-fork.md)
- [The first call after an unannounced fork fixed the old rules for its block](ethereum/first-call-fixes-the-old-rules.md)
- [A batch with reads at `finalized` got HTTP 408 while the source hung](ethereum/batch-at-finalized-times-out.md)
- [A subscriber in a first join lost the logs of a new branch](ethereum/first-join-loses-a-branchs-logs.md)
- [A source that wants an address in each search ended every subscription to logs](ethereum/source-wants-an-address.md)
- [A batch of 100 receipts got HTTP 408](ethereum/batch-of-receipts-times-out.md)
- [A batch timed out when its round trips came to 30 s](ethereum/batch-from-a-far-source.md)
- [Failed calls counted as agreement with an orphan](ethereum/failed-calls-count-as-agreement.md)
- [A restart after a reorganisation hid every earlier block](ethereum/restart-after-a-reorganisation.md)
- [ethers waited for one block more than a transaction needed](ethereum/ethers-waits-for-another-block.md)
- [One client can spend the root source's quota](ethereum/client-spends-the-quota.md)
- [Catching up tripped the source's rate limit, and cost every held block](ethereum/catching-up-trips-the-limit.md)
- [Another contract's logs slowed or stopped a narrow search](ethereum/others-logs-stop-a-search.md)
- [A late backend's refusal of a search was given as the node's verdict](ethereum/late-refusal-blames-the-request.md)
- [After an outage, a source was taken to refuse batches](ethereum/outage-ends-the-batches.md)
- [Some calls gave another result than go-ethereum's, and no error](ethereum/calls-differ-from-geth.md)
- [An estimate was 700 times too high](ethereum/estimate-counts-burnt-gas.md)
- [`BLOCKHASH` differed from go-ethereum's in an estimate that overrides `number`](ethereum/estimate-under-another-number.md)
- [Six faults of the first probes, witnesses and disputes](ethereum/faults-of-probes-and-disputes.md)
- [Under a root source, tips and the next base fee were made up](ethereum/fees-made-up.md)
- [A filter that was not polled for 1,024 heads was ended](ethereum/filter-ends-after-1024-heads.md)
- [Filters and subscriptions left out heads that could be read](ethereum/filters-skip-heads.md)
- [A node that was started without its root source denied every transaction](ethereum/forgotten-source-denies-transactions.md)
- [A state that was pinned for a fork made up fees, and denied transactions](ethereum/fork-was-told-untruths.md)
- [A filter of 1,000 addresses was sent on with 1,001](ethereum/full-filter-is-widened.md)
- [Honest go-ethereum peers were called liars](ethereum/geth-cuts-storage-short.md)
- [go-ethereum could not join a state that has a large code](ethereum/geth-gets-no-large-code.md)
- [One large code made every go-ethereum peer a liar](ethereum/geth-sends-large-codes.md)
- [Blocks of 14,000 transactions took a node past `--memory`](ethereum/held-headers-pass-memory.md)
- [Calls and a source's answers took many times `--memory`](ethereum/calls-and-answers-pass-memory.md)
- [A block of over 10 MiB could not be passed on](ethereum/large-source-answer.md)
- [Filters and `newHeads` left out blocks that were applied together](ethereum/merged-blocks-are-left-out.md)
- [A chain whose network id is not its chain id could not be joined](ethereum/network-id.md)
- [A late backend's `[]` was passed on for an old range](ethereum/old-range-has-no-witness.md)
- [One failed call to the root source cost every held root, or the pivot](ethereum/one-failed-parent.md)
- [Receipts and blocks were passed on from a source on another chain](ethereum/other-chain-passed-on.md)
- [A WebSocket answered nothing while its logs waited for the source](ethereum/pause-freezes-a-websocket.md)
- [A pinned state gave what came after its block](ethereum/pin-gives-later-blocks.md)
- [A pinned state said that a transaction of an earlier block was not mined](ethereum/pinned-denies-earlier-transactions.md)
- [Reads came from an abandoned branch while the new one's parents were fetched](ethereum/reads-while-linking.md)
- [A reload forgot what the source had said of its forks](ethereum/reload-forgets-the-forks.md)
- [A restart took `safe` and `finalized` back](ethereum/restart-takes-finalized-back.md)
- [A pinned block was given with the transactions of its rival](ethereum/saved-transactions-of-a-rival.md)
- [Under a root source one skipped block dropped every held root](ethereum/skip-drops-window.md)
- [Calls that waited for the root source kept all reads waiting](ethereum/slow-source-blocks-reads.md)
- [A slow root source kept a join from ending](ethereum/slow-source-join.md)
- [After a start, a node blamed its peers for a root source that was behind](ethereum/source-behind-after-a-start.md)
- [A source that came back during a call had its wrong answer passed on](ethereum/source-changes-during-a-call.md)
- [A root source that fell back to block 0 wiped the store](ethereum/source-falls-back.md)
- [A root source's key reached the log, `/status`, errors and the metrics port](ethereum/source-key-leaks.md)
- [A brief rate limit closed the connection of every subscriber to logs](ethereum/rate-limit-closes-subscribers.md)
- [A root source that lagged took the node back](ethereum/source-lags.md)
- [In a reorganisation a node said `synced` at a root that was not on its disk](ethereum/synced-at-an-ancestor.md)
- [After a reorganisation, reads stopped although the node held the common ancestor](ethereum/reads-stop-after-a-reorganisation.md)
- [One late answer brought back a head that the node had seen abandoned](ethereum/abandoned-head-followed-again.md)
- [With `--evm-fork`, one failed `eth_config` gave calls a wrong price of blob gas](ethereum/blob-fee-guessed.md)
- [The block of a receipt was denied](ethereum/block-of-a-receipt-is-null.md)
- [Every call failed while the source was down](ethereum/calls-need-the-source.md)
- [A `logs` subscriber lost whole blocks to a source that was still making their receipts](ethereum/empty-logs-believed.md)
- [ethers got no events over HTTP](ethereum/ethers-gets-no-events.md)
- [A failover undid a reorganisation that the node had heard of](ethereum/failover-undoes-a-reorganisation.md)
- [A field in another case of letters was dropped](ethereum/field-in-another-case.md)
- [A filter or a slow subscriber lost heads without a word](ethereum/filter-loses-heads.md)
- [`finalized` and `safe` went back](ethereum/finalized-goes-back.md)
- [A block that the node had just given was `null`](ethereum/given-block-is-null.md)
- [A heal from a peer that admits requests as reth does never ended](ethereum/heal-from-reth.md)
- [Three busy seconds held a peer to one request at a time for good](ethereum/busy-moment-caps-a-peer.md)
- [One access list of over 10 MiB stopped a node for a whole window](ethereum/large-list-stalls-the-node.md)
- [A late backend took the node back to the abandoned branch](ethereum/late-backend-brings-back-a-branch.md)
- [A late backend made the node deny a transaction of its own newest block](ethereum/late-backend-denies-a-transaction.md)
- [The list of heads passed `--memory`](ethereum/list-of-heads-passes-memory.md)
- [`eth_getLogs` gave too few logs, or an abandoned block's](ethereum/logs-of-a-late-backend.md)
- [`eth_getLogs` by hash answered from an abandoned block](ethereum/logs-of-an-abandoned-hash.md)
- [A subscriber that came while the node was syncing lost logs](ethereum/logs-while-syncing.md)
- [A long search for logs failed](ethereum/long-search-for-logs-fails.md)
- [One late answer stopped reads, if its block was from before the node's start](ethereum/one-late-answer-stops-reads.md)
- [Behind a source that allowed five calls a second, a node never joined](ethereum/rate-limit-keeps-peers-away.md)
- [A receipt came from the abandoned branch](ethereum/receipt-above-the-common-ancestor.md)
- [A provider that sent its errors with HTTP 400 stopped every call](ethereum/refusals-under-http-400.md)
- [A reload took `finalized` back](ethereum/reload-takes-finalized-back.md)
- [A restart forgot a reorganisation](ethereum/restart-forgets-a-reorganisation.md)
- [Without access lists, a restart cost every held root](ethereum/restart-without-lists-loses-roots.md)
- [A peer's restart cost a node all access lists](ethereum/restarted-peer-serves-no-lists.md)
- [Backends that took turns led a node to an orphan](ethereum/round-robin-leads-to-an-orphan.md)
- [After a restart, a shorter branch of the same second was taken for a source that lags](ethereum/shorter-branch-taken-for-lag.md)
- [A block that a heal had skipped was given from the abandoned branch](ethereum/skipped-block-of-another-branch.md)
- [A node that waited for a slow source said that there was no fresh root](ethereum/slow-link-called-no-fresh-root.md)
- [A node asked its root source for the way to a signed header](ethereum/source-asked-for-a-signed-header.md)
- [A client that subscribed as the node started got the whole window again](ethereum/subscriber-at-a-start.md)
- [A transaction that timed out at the source was called refused](ethereum/timed-out-transaction-refused.md)
- [Only go-ethereum's refusals were understood](ethereum/other-clients-refusals.md)
- [`gasUsedRatio` was passed on with another last digit](ethereum/last-digit-of-a-ratio.md)
- [A pin refused `eth_gasPrice` once the chain's fees had halved](ethereum/pin-loses-the-gas-price.md)
- [One indexer used up the machine's ports to the root source](ethereum/receipts-use-up-the-ports.md)
- [A shorter branch took `latest` below `finalized`](ethereum/shorter-branch-drops-the-floor.md)
- [A receipt came before its state](ethereum/receipt-before-its-state.md)
- [A late backend led a node to an orphan that it had never seen](ethereum/unseen-orphan-is-followed.md)
- [Catching up tripped a tight rate limit again and again](ethereum/tight-limit-trips-for-ever.md)
- [A call that read many old block hashes always timed out](ethereum/old-block-hashes-time-out.md)
- [A backend of another chain gave its own hash for an old block](ethereum/old-hash-of-another-chain.md)
- [A head that was ahead of the clock let a late backend take the node back](ethereum/future-head-lets-a-late-backend-in.md)
- [A restart forgot a reorganisation of blocks that the store had not reached](ethereum/reorganisation-above-the-store.md)
- [One backend of another chain was believed, since others gave the chain id](ethereum/chain-id-from-another-backend.md)
- [A stop while the source hung made a node forget a reorganisation](ethereum/stop-forgets-a-head.md)

## Operating

Commands, backups, RPC and `/status`.

- [The status says `downloading` just after a full disk or a rollback](operating/downloading-after-a-reopening.md)
- [A join that was slower than the state grew raised no alert](operating/hopeless-join-raises-no-alert.md)
- [Without git, two builds of the package differed](operating/package-without-git-differs.md)
- [A limit on file size killed the node](operating/file-size-limit-kills.md)
- [With `state` linked to another disk, the alerts measured the wrong one](operating/linked-store-wrong-disk.md)
- [`init` left a state if it could not write the network file](operating/failed-init-leaves-a-state.md)
- [Four calls answered where they should have failed, or gave a default](operating/answers-that-should-be-errors.md)
- [A mounted secret was copied to the data volume](operating/mounted-key-is-copied.md)
- [A start destroyed the right `node.key`](operating/start-destroys-the-node-key.md)
- [A backup could link the files of another store](operating/backup-links-another-store.md)
- [A backup took a dead disk for bad sectors, and copied zeros for hours](operating/backup-of-a-dead-disk.md)
- [A node that kept losing ground never said that it was stuck](operating/losing-ground-in-silence.md)
- [While a large reply arrived, a joiner said that there was no fresh root](operating/long-reply-taken-for-a-halt.md)
- [A backup of a damaged store exited with 0, and one of a mended store failed](operating/backup-of-damage.md)
- [With a network file, `block` signed a number again, and `export` went by an earlier block](operating/block-signed-again-under-a-network-file.md)
- [A node whose heals never gained did not say that it was stuck](operating/futile-heals-not-called-stuck.md)
- [A heal that gained in a large storage tree was called stuck](operating/gaining-heal-called-stuck.md)
- [`network restart` gave up confirmed blocks that only the chosen node had lost](operating/restart-from-a-node-that-was-set-back.md)
- [A log that could not be written froze the node and its signals](operating/blocked-log.md)
- [A closed store was reported as empty](operating/closed-store-seems-empty.md)
- [After damage, `block` and `backup` went by a block before a confirmed one](operating/commands-behind-a-lost-block.md)
- [A command that read the store kept a node out, and a reload then ended the node](operating/commands-keep-a-node-out.md)
- [Commands removed or overwrote files that they had not made](operating/commands-remove-others-files.md)
- [`systemctl reload` failed on a minimal system](operating/reload-needs-procps.md)
- [`/status` said `syncing` at a block at which the node answered reads](operating/status-of-two-moments.md)
- [`--datadir` was overruled, and a command talked to another node](operating/datadir-overruled.md)
- [A reload that could not start the node again raised no alert](operating/failed-reload-raises-no-alert.md)
- [A node with a right clock said `clock_off`](operating/false-clock-off.md)
- [A node said `disk_stalled` on waking from a pause](operating/false-disk-stalled.md)
- [After a heal, an indexer had to download the state again](operating/heal-cuts-off-changes.md)
- [`init` loaded a wrong state from another client's genesis](operating/init-drops-unknown-fields.md)
- [`init` refused an export, and dropped fields of a genesis](operating/init-misreads-files.md)
- [A revert made an answer of 79 MB](operating/large-revert.md)
- [`init` took repeated fields and empty slots](operating/init-takes-repeated-fields.md)
- [A new key, data folder or backup could be lost in a power cut](operating/new-names-not-synced.md)
- [`/status` said `stored_bytes: 0` just after a start](operating/nothing-stored-after-a-start.md)
- [A call with a negative or fractional id was refused, with all of its batch](operating/odd-id-failed-a-batch.md)
- [Five kinds of odd input were taken without a word](operating/odd-input-was-taken.md)
- [One odd mount hid the container's limits](operating/odd-mount-hides-limits.md)
- [Reads at an old block timed out, and kept other clients and a validator waiting](operating/old-reads-keep-others-out.md)
- [One block disconnected half of 600 subscribers](operating/page-counted-for-each-subscriber.md)
- [A panic on some threads left the node half alive](operating/panic-leaves-half-a-node.md)
- [`network current --to` dropped the file's mode and owner](operating/replaced-file-loses-its-owner.md)
- [One request of 17 MiB took a gigabyte](operating/request-takes-a-gigabyte.md)
- [A request had neither an answer nor HTTP 408 after 45 s](operating/request-waits-past-its-time.md)
- [A second node started in the folder of one whose disk was full](operating/second-node-in-a-folder.md)
- [Five commands did not do what the documents say](operating/small-faults-of-commands.md)
- [`stored_bytes` stood still while a node followed](operating/stored-bytes-stand-still.md)
- [One start with a wrong network file bound an upgraded join to it](operating/upgraded-join-keeps-a-wrong-genesis.md)
- [A validator's block waited for the turns of a client at its address](operating/validator-shares-a-clients-turns.md)
- [`verify` passed a store that damage had set back](operating/verify-passes-a-store-that-has-gone-back.md)
- [A WebSocket was closed while it was reading](operating/websocket-closed-while-reading.md)
- [A backup of a backup lost its block's transactions and fees](operating/backup-of-a-backup.md)
- [The backup of a damaged node succeeded, and had no root](operating/backup-without-a-root.md)
- [After damage, `export` and `backup` gave an earlier state](operating/export-and-backup-go-back.md)
- [An unfinished join was taken under another genesis](operating/join-under-another-genesis.md)
- [A node could not make its key on a file system without hard links](operating/key-needs-hard-links.md)
- [HAProxy's default probe took a syncing node and a pinned backup for ready](operating/options-says-ready.md)
- [For two seconds after a reload, open connections were told ready and refused](operating/reload-leaves-connections-behind.md)
- [A node said `no_fresh_root` while it held a fresh one](operating/reason-from-an-old-report.md)
- [The unit hid the interfaces, and an early reload ended the service](operating/gaps-in-the-unit.md)
- [`memory.high` was not read](operating/memory-high-ignored.md)
- [A client that shuts its sending side gets no answer](operating/half-closed-client.md)
- [A heal that gains in an earlier storage tree is called stuck](operating/gain-in-an-earlier-tree.md)
- [Uneven blocks mislead the rule for "not gaining"](operating/uneven-blocks-mislead-the-gain.md)
- [Dozens of peers were blamed for a full link](operating/many-peers-blamed-for-a-full-link.md)
- [A start or a reload on a stalled disk raised no alert](operating/start-on-a-stalled-disk.md)
- [A status named a block beside the stored size of an earlier one](operating/status-has-an-old-size.md)

## Tests

Checks that were themselves wrong.

- [The simulated operator restarted a halted node before the node could give its block up](tests/operator-restarts-too-soon.md)
- [The ring of two releases asked a node without a witness to vote](tests/ring-asks-a-node-without-a-witness.md)
- [The simulator wanted reads while two headers of one number were fresh](tests/check-wants-reads-beside-rivals.md)
- [The simulator took a later root on the disk for a step back](tests/check-wants-the-mark-at-the-end.md)
