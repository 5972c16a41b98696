# A stranger could have a node send UDP to its own loopback

Fixed.

## How it showed

A listed node at a public address renewed its record with one that named `127.0.0.1:5353`, and went on pinging. Packets arrived at that port.

## Cause

The `discv5` crate fetched renewed records by itself, and sent its next request to the new address before our check of its table had run.

## Fix

There is one routing table, [ours](discovery-memory.md). A record enters it only if its node was heard from at the address that it names, and a newer record
that names another address unlists the node.

## Cost

None.

## Test

`a_renewed_record_cannot_aim_a_node_at_its_own_machine`.
