# Nodes that were cut off together forgot all other peers

Fixed.

## How it showed

Two nodes that reached only each other wrote a `peers.txt` of one record each. With the bootnode gone, a restart at a new address would have left them with no way to the network.

## Cause

The list was replaced by the peers that were good at that moment, unless there was none.

## Fix

The list never gets shorter. Good peers come first, and the earlier records of other nodes fill the rest.

## Cost

A restart may try up to 32 nodes that have long gone.

## Test

`a_node_that_reaches_only_one_peer_does_not_forget_the_others` in `crates/node/tests/cli/mesh.rs`.
