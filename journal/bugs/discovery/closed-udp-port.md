# A node whose UDP port alone was closed was not warned

Fixed.

## How it showed

Behind a router that forwards TCP and not UDP, a node said that it was reachable. It found peers, and those that it had queried could dial it, but no other node could query it.

## Cause

A dial back tried only TCP, and an inbound peer was taken to prove everything.

## Fix

The node that dials back also sends a stranger's first packet to the asker's UDP port, from a new port of its own, and waits for the challenge. The asker needs no code for that.
Reports on the two ports are counted apart, and a node is reachable only if both are open. An inbound peer ends the requests only while the UDP port is known to be open.

Reports alone let liars raise a false alarm: with a third of them, a node that others could reach said now and then that they could not. So a node that sees the witness's packet come, from another port
than the one it wrote to, takes its UDP port for open for twenty minutes, whatever is reported. It asks again after ten.

A router that lets in every port of an address that the node has written to passes this test, since the witness is a node that we have written to.

## Cost

The response has a third value. A node that has inbound peers asks for a dial back once in ten minutes, where it never did.

## Test

In `crates/net/tests/sockets/address.rs`: `a_node_whose_udp_port_alone_is_closed_finds_that_out` and `a_peer_that_has_dialled_a_node_does_not_hide_that_its_udp_port_is_closed`.
In `crates/net/src/discovery/reachability.rs`: `liars_cannot_deny_a_udp_port_at_which_packets_have_been_seen_to_come`.
