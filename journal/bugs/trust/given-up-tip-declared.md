# A node declared a block that the restart of its network had given up

Fixed.

## How it showed

A node was killed between the last piece of a peer's block and its declaration. `network restart` went by the base before that block. Under
the new file the node declared the block all the same, and refused the new chain's first one. No node had the state to go on from.

## Cause

A tip from the disk was declared unless it was contradicted. One from before the file's epoch is only not known.

## Fix

Such a tip is declared only if it could be read. Otherwise it stays provisional, and the first submitted block takes it back.

## Cost

None.

## Test

`a_network_can_be_restarted_from_a_node_that_was_killed_before_it_declared_a_peers_block` in `crates/sync/tests/traps/network_files.rs`.
