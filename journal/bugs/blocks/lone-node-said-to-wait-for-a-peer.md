# `block` said that a node without peers had not heard from one

Fixed. It was seen once, in a test of a full disk.

## How it showed

`block` advised `--go-on-from` for a node that names no peer.

## Cause

The lock says only that the node has not caught up. That is also so while its store is closed, as it is while the node makes room.

## Fix

For a node that names no peer, the refusal gives the causes that are possible there.

## Test

`a_node_that_names_no_peer_is_not_said_to_wait_for_one` in `crates/node/tests/cli/votes.rs`. It pauses the node, which gives `block` the same verdict.
