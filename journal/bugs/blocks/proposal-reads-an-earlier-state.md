# A proposal read a state from before a confirmed block, and on a halted node

Fixed. A reviewer of the design suspected it, and a tester who checked a record of requests met it.

## How it showed

A node had confirmed a balance of 5. After damage, or on an old disk, it refused `eth_getBalance`, but a proposal on `"latest"` read 1000. A halted node gave the disputed balance in the same way.

## Cause

Proposals had a test of their own, which asked only whether the head was abandoned.

## Fix

[One gate](../../one-gate.md) decides for proposals too, at each read of one.

## Cost

`"latest"` is refused, after a wait of 5 s, on a node that is neither synced nor caught up.

## Test

`every_interface_allows_what_the_state_of_the_node_allows_and_nothing_else` in `crates/node/tests/cli/gate.rs`. `an_open_proposal_is_read_no_more_once_its_node_has_halted` is beside it.
