# A node whose UDP port alone is closed is not warned

Open.

## How it showed

Behind a router that forwards TCP and not UDP, a node says that it is reachable. It finds peers, and those that it has queried can dial it, but no other node can query it.

## Cause

A dial back tries only TCP.

## Fix

None yet. The other node would have to send a packet from a port that we have never written to, and the status would need a second verdict.

## Cost

None.

## Test

`known_issue_a_node_whose_udp_port_alone_is_closed_finds_that_out`, which is expected to fail.
