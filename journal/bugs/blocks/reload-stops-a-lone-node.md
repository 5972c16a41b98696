# A new network file stopped the votes of a node that names no peer

Fixed before a release had it. Found by a tester of the chain, who attacked [the new rule for votes](../../only-a-hash-is-an-answer.md).

## How it showed

A lone validator's node had once had a visitor. After `network current` and SIGHUP it said `no_witness` until `go-on`.

## Cause

A reload starts a new node in the same process, and that node asked the peers of `peers.txt` as if its disk could be an old copy.

## Fix

The process holds the folder's lock across a reload. So the new node needs no answer if the old node needed none.

## Cost

None.

## Test

`a_node_that_names_no_peer_and_whose_visitor_has_left_goes_on_alone_under_a_new_network_file` in `crates/node/tests/cli/votes.rs`.
