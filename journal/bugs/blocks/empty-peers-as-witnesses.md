# A stranger at block 0, and a peer of 0.2.0 in repair, counted as word of the network

Fixed, but for a peer of 0.1.0. Testers of the guards of voting found both.

## How it showed

A node that had been initialised anew voted as soon as any empty joiner connected. A node on an old disk voted while its only named peer, of 0.2.0, was repairing its store.

## Cause

Block 0 had an exemption, so that a new network could begin. And a released node with a closed store sends the same `Holding` as an empty one.

## Fix

The exemption is gone: the rule for named peers with nothing already lets a new network begin. A peer that speaks lark/2 has answered only once it has sent something that takes an open store: a root, a block, a joiner's `Have`, or `Stored`.
An earlier try waited for `Stored` alone, which 0.2.0 never sends. 0.1.0 sends the same messages in both states, so to distrust it would halt a node whose only follower is empty.

## Cost

A new network needs `--go-on-from 0` if a named peer is down and all others are empty. A named peer of 0.2.0 with no root and no block does not count if it is damaged or runs with `--plain-snap`.

## Test

`a_new_network_begins_among_empty_peers_once_all_named_ones_have_answered` and `a_named_peer_of_lark_2_that_has_nothing_counts_only_once_it_has_shown_that_its_store_is_open` in `crates/sync/tests/traps/votes/`.
