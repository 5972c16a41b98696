# A node built on a block that its restart file gives up, and a halted node said that it votes

Fixed. A tester who followed the guides found both.

## How it showed

A node at block 3 took a file that restarts from block 2. It gave header 4 of the old epoch, and refused that header once a key had signed it. A halted node showed `"voting": "with_witness"`.

## Cause

"Caught up" was decided apart from whether the network file vouches for the head, and apart from the halt.

## Fix

[One gate](../../one-gate.md) asks all three. `block` takes the epoch from the network file of its node, also of a stopped node.

## Cost

None.

## Test

`every_interface_allows_what_the_state_of_the_node_allows_and_nothing_else` in `crates/node/tests/cli/gate.rs`.
