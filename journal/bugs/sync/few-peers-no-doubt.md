# A node with peers in fewer than three subnets never doubted itself

Fixed.

## How it showed

By reading. If a flipped bit made a hash of a heal wrong, such a node called its honest peers liars for as long as the pivot
lasted, and under later pivots too if the node was among those that it keeps.

## Cause

It took three subnets that contradict one node to have the pass and those nodes dropped.

## Fix

Once every connected subnet has contradicted a node, each contradiction counts, also from the same subnet.

The first two are blamed [until the mistake is proven](blamed-before-the-doubt.md). Until another peer has answered, a true answer to a wrong premise is the
same as a lie, and to blame nobody meanwhile [would let a liar go on](../../doubting-ourselves.md).

## Cost

A liar who is the only peer can have a pass dropped three times, as a gang of several subnets could before.

## Test

`a_node_with_one_peer_comes_to_doubt_itself` in `crates/sync/tests/traps/healing.rs`.
