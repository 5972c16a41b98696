# The first block after a restart of the network was never confirmed

Fixed. Found by testers of the chain, of the tools and of the manual.

## How it showed

After the manual's three steps, `submit` got -32020 for ever unless a peer was exactly at the chosen block.

## Cause

A witness had to show the parent's header. That header is of the old epoch, so no peer could get it under the new file.

## Fix

A witness with the same restart file says so, and that will do for the first block.

## Cost

A witness of an earlier release cannot say so.

## Test

`the_first_block_after_a_restart_of_the_network_needs_only_a_witness_with_the_same_file` and `a_node_with_a_restart_file_names_that_file_whether_it_is_before_at_or_past_the_chosen_block` in `crates/sync/tests/traps/votes/`.
