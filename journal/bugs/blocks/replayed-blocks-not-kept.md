# Blocks that ended a heal were not kept for peers

Fixed.

## How it showed

In a test. A node had begun to heal, got the blocks after all, and lost power. It then had none of them for [a peer that was behind](../following/block-lost-in-an-outage.md), nor any that it had kept before them.

## Cause

Only blocks that were applied to a complete store were kept. An opening follows parent hashes from its base, and stops at the first that is missing.

## Fix

Blocks that are replayed over a heal are kept too, if they make the store complete.

## Cost

One more write and sync for each, for eight at most.

## Test

`after_a_power_cut_a_node_still_has_the_blocks_that_it_replayed_over_a_heal` in `crates/sync/tests/traps/outages.rs`.
