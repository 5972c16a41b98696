# A peer's restart cost a node all access lists

Found by a tester of root sources, against real go-ethereum.

## How it showed

A node dialled its restarted peer before that had heard from its root source. They agreed on no `eth`, and the node healed every block from then on.

## Cause

Protocols are agreed once for each connection.

## Fix

A node's first Status ends the connections from before it. To hold inbound handshakes until then would have missed a Status that comes late, and kept a node whose source is down from serving pieces.

## Test

`a_connection_from_before_our_eth_status_was_known_is_ended_so_that_it_is_made_anew`, which does not end without the fix.
