# A node could stop dialling its bootnodes

Fixed.

## How it showed

In the peer manager's test world, a bootnode was not dialled again after an hour without a link, nor after 3,000 other records had come while it did not answer.

## Cause

A bootnode that is given as a record is offered to the peer manager once, and then again only if it answers by UDP. It was [forgotten like any node](dead-records-dialled-for-ever.md).
So a node whose UDP does not get through, and whose other records were dead, had nobody left to dial.

## Fix

The peer manager knows which nodes are bootnodes, and forgets none of them.

## Cost

A bootnode that is gone is dialled twice a minute for as long as there is room for it.

## Test

`a_bootnode_is_still_dialled_after_an_outage_of_an_hour_or_a_flood_of_records`, in `crates/net/src/peer_manager/tests/mod.rs`.
