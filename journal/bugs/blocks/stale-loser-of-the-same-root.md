# A node left the block that it had applied for another of that number, which it had only heard of first

Fixed. Part of its cost [has since been removed](losers-child-confirmed.md).

## How it showed

In seed 1000105118287 the validators sign two headers for number 16, both with the root of 15. A node that was catching up applied the winner's block, and then declared the loser.
Both were stale, so no read was answered. With two different roots it would have healed, where it could have gone on by blocks.

## Cause

Of two stale headers for one number the node keeps the first, until a child names the second. Beside a fresh head it took any other for abandoned, even its own base. But the order in which headers arrive shows nothing.

## Fix

The base is abandoned for a rival only if that is fresh, or if the next header names another parent (`is_undecided_base` in `crates/sync/src/chain/standing.rs`).
A heal that ends back at the node's own root declares its own header, unless a child names the rival (`is_mere_twin` in `crates/sync/src/chain/headers.rs`).

## Cost

A node that is on the loser finds out only with the next header, which comes with the next block, or when it heals for want of that block.
Until then it refuses the winner and its child if they are submitted, and confirms the loser and its child, as does a node that heard of the loser first.

## Test

`a_node_does_not_leave_its_block_for_another_of_that_number_that_it_only_heard_of_first` and the test after it in `crates/sync/tests/traps/floor.rs`, and the seed in `testing/simulator/src/tests/`.
