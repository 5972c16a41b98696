# No record, no signature

## The problem

The record beside a key was the last guard against signing a number twice, and it guessed where it lacked a fact.

- A missing record counted as "has signed nothing". A key that was copied without it signed a second block 2 with no warning, and a restored node confirmed that block.
- A key from a pipe had no record, and one in a read-only folder signed with a warning.
- Each epoch counted by itself. A key that had [missed a handover](bugs/blocks/key-missed-a-handover.md) signed an earlier number. A key that had signed a handover at 10 and block 11 after it also signed block 11 of the old epoch, on top of a rival block 10. That was found by reading, and real nodes of 0.3.0 then showed it.

## The rule

A key signs only after its record durably has the header. For each genesis the key only goes forward: to a higher number, in its present epoch or in one that it has not left.
One highest number alone would not do: the key above would still sign block 12 of the old epoch.

| choice | instead of | why |
|---|---|---|
| The record names its key, and has a checksum. | the plain list | One wrong digit lowers a number, and `--record` makes it easy to name another key's file. |
| A record of 0.3.0 counts only beside its key. | taking it anywhere | It names no key. A piped or read-only key has also signed past any such record. |
| A record of 0.3.0 is bound by its highest number. | its last one | The last may be the earlier number of the bug above. The price is one `--sign-below` after an old restart. |
| `key record --last-signed N` holds on every network. | a number for one genesis | The key would count as new on any network that the person forgot. |
| `--sign-below HASH` names the key's last header. | a number, or deleting the record | The hash changes with the signature, so a flag that is left in a script allows nothing more. |
| The record itself is locked, and a failure to lock refuses. | a lock on the key, where there are locks | A pipe cannot be locked, and copies of a key can share one record. |
| The record is replaced by a rename, and refused if it has a second hard link. | writing in place | A torn write would need a person after a power cut. A rename leaves the old number under the other link. |
| A record that has the header already is written again. | skipping that | The command before may have died between its rename and its sync. |

No flag lets a key sign the rival of a handover, since two such headers halt every node. So a handover that is signed by mistake can be replaced only by a restart of the network.

The note of the last block's date was meant to go. It stays for `block` without a key, since such a proposer could otherwise not repeat a failed round without a person.

**What is left.** A record that is rolled back, or copied with its key to a second machine, looks like the right one. So does a record of 0.3.0 that is put beside another old key.

**Cost.** A signature takes two syncs, as before. [A round](no-answer-no-vote.md#what-it-costs) has the times. Scripts with a piped or read-only key fail until they name a record.

## Tests that were changed

| test | change, and why |
|---|---|
| the harness's `forget_what_was_signed`; the tests with a key of a release's folder, and with keys that go-ethereum wrote | They run `key record`, since a missing record now refuses. |
| `a_round_is_repeated_after_the_keys_folder_has_turned_read_only` | Replaced by a test that such a key refuses, and signs with `--record`. |
| four tests that sign below a restart | They first see the refusal, and then give `--sign-below`. |
| `a_second_draft_of_a_handover_does_not_make_a_key_forget_the_next_epoch` | No second draft can be signed now. Replaced by `a_key_signs_no_rival_of_its_handover_nor_a_block_on_top_of_such_a_rival`. |
| `known_issue_a_key_that_missed_a_handover_…` | It asserts the refusal. |
| `known_issue_a_failed_round_is_replaced_without_a_person` | Renamed, with the same assertions: a person's word is the rule. |
| two testers' scripts: two chunk lists across a restart, and a restart from a node in a heal | Each signs below a restart. Copies that give `--sign-below` do not show their bugs. |

## Older bugs whose scripts no longer run

Twenty scripts for fixed bugs can no longer stage their fault, most because a key refuses to sign twice. These tests stage the same faults. Most were there already. Each test's body has been read beside its script's description (model-labelled). The traps and the outside check sign with a test key directly, and the tests in `cli/` give the key a new record.

| what the script did | test |
|---|---|
| After a heal had cost the root, wrong blocks were submitted before the right ones | `a_node_whose_heal_has_replaced_its_root_becomes_whole_after_a_block_with_a_wrong_root`; for blocks too large to wait, `wrong_blocks_that_had_to_be_written_are_rolled_back_for_the_right_ones_whenever_it_crashes` |
| A node on the loser of two blocks was shown the winner and its child, and was then given the loser's child | `a_node_that_was_shown_the_winner_and_its_child_confirms_no_child_of_the_loser` |
| A restarted node with no peer was given a rival of an earlier block | `a_rival_of_an_earlier_block_stops_reads_though_the_node_has_restarted_and_has_no_peer` (new) |
| A follower healed past blocks, and was asked for changes since a root from before | `changes_are_given_since_a_block_before_a_heal_and_status_lists_only_what_can_be_read` |
| A stranger added made-up nodes to true proofs, and asked for a piece under them | `a_made_up_node_in_a_true_proof_is_a_lie_however_small`, `a_walk_ends_even_if_a_few_nodes_stand_for_countless_ones_without_a_leaf` |
| One host took all descriptors with idle sockets and lingering connections | `strangers_that_never_begin_a_handshake_get_at_most_a_quarter_of_the_descriptors`, `all_kinds_of_socket_together_stay_within_the_descriptors` |
| A handover that was dated an hour back was shown after another block of its number | `a_rival_halts_the_node_if_either_header_is_a_handover_whether_it_is_submitted_or_shown`. The promise has changed: the node halts and keeps its block. Such a handover is no longer refused, and no key signs its rival. |
| A block in pieces that gave up the held root had a wrong root | `a_block_in_pieces_with_a_wrong_root_is_rolled_back_and_the_right_one_is_then_taken` |
| A block in pieces was refused for its root, and was submitted again after a restart | the same test, and `nothing_is_written_of_a_large_block_with_a_wrong_root_or_without_its_code` |
| A node that had dropped a damaged page was given a right block and a wrong one | `a_node_that_has_lost_records_neither_confirms_nor_blames_a_block_until_it_has_healed` |
| Retired keys signed a fresh header with a number below their handover | `retired_validators_get_no_fresh_root_read_by_numbering_it_below_their_handover` |
| A peer connected to a node that had restarted with the proof of two chains | `a_peer_that_connects_later_is_shown_the_proof_before_any_other_header`; the story `proof-of-histories` |
| The same, with two handovers of one number as the proof | the same, and `the_proof_of_two_handovers_that_a_peer_passes_on_counts_even_if_they_are_below_the_window` |
| A node with two fresh headers of one number restarted, and a peer connected later | the story `proof-of-headers` |
| Its follower restarted instead | `two_headers_for_one_number_are_in_the_log_status_and_metrics_of_every_node` (extended), `two_fresh_headers_for_one_number_stop_reads_also_after_a_crash` |
| A node with the proof of two chains got a later network file of the same epoch | `a_later_file_of_the_same_epoch_does_not_end_the_proof_of_two_chains` |
| Such a node had no trust period, and restarted | `a_node_that_has_said_equivocation_says_so_after_a_crash_with_or_without_a_trust_period` |
| Such a node found the proof on a full disk, and restarted | `a_proof_of_two_chains_that_is_found_on_a_full_disk_outlasts_a_restart` (new) |
| An export began while the disk was full, and the node got room, a new file and a signal | the story `blocked` |
| A half-healed node was given a block that leaves out what the heal had written | `a_block_is_not_confirmed_for_a_root_that_a_large_heal_has_brought` |
