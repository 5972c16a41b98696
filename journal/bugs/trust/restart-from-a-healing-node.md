# A network that was restarted from a half-healed node had no state

Fixed.

## How it showed

`network restart` went on from block 1. The next block was confirmed, and no node ever held its root.

## Cause

The command saw the root under the heal. The node resumed the heal, and replayed the block over leaves of the chain that was given up.

## Fix

The heal is taken back when the block does not give its root over it. See [where a store stands](../../where-a-store-stands.md).

## Cost

None.

## Test

`a_network_can_be_restarted_from_a_node_that_was_stopped_in_a_heal` in `crates/sync/tests/traps/network_files.rs`, and `block_signs_no_number_again_on_a_node_that_was_healing_and_a_restart_goes_on_from_it` in `crates/node/tests/cli/standing.rs`.
