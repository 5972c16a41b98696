# The node did not record which blocks' EVM had agreed

Fixed. A tester of root sources found the first four cases with real go-ethereum, and a second reader found the last.

| case | how it showed |
|---|---|
| An undescribed fork begins during an outage or before an upgrade, and the source drops the states after it. | Calls at `latest` were refused. A call at the third block after the fork gave 317 gas, where go-ethereum gave 617. |
| The first block of such a fork replaces two blocks, and a backend lacks it for a moment. | The head's number had fallen, so the node took the head for an old block, and ran calls there under the old rules. |
| The node and its source restart, and the source lacks the older states. | Each old block cost five probes in 1.5 s, so a batch of 40 calls ran out of time. |
| The source goes down while the node heals to its head. | That head was never compared, and calls at `latest` failed. |
| The node restarts, or a backup is pinned, while the source is down. | Calls failed at blocks that had been compared. |

**Cause.** The node saved only the first block at which it had seen a difference, and took that block for the fork's first. It kept agreements only in memory, and compared a head only once it had the head's state.

**Fix.** The forks' file has the first and the last block that has agreed under each fork. Calls between them need no probe. Once a difference has been seen, a block that cannot be compared runs calls only if it is no later than an agreement before that difference.
A head is compared as soon as the source names it, on the latest state if its own is missing. A block is old by its time, and a source that refuses an old block is not asked again.
A list of each block's verdict would have grown with the window, and would not have covered skipped blocks.

**Cost.** The forks' file is written once for each block, with four flushes, on no thread that a client waits for. A crash can forget the last agreement, which is then compared again.
A change of the EVM that a chain undoes between two comparisons is missed.

**Test.** In `node/tests/cli/source_faults/comparison.rs`: `no_call_runs_at_an_uncompared_block_between_the_last_agreement_and_a_difference`, `a_new_head_with_a_lower_number_is_not_taken_for_an_old_block`, `compared_blocks_need_no_probe_after_a_restart_or_in_a_backup`, `a_head_is_compared_before_the_node_has_its_state` and `calls_go_on_at_an_old_block_whose_state_the_source_lacks_if_a_later_one_has_agreed`.
