# A gang that had left stayed in a node's samples

Fixed.

## How it showed

1,024 identities, each at a true address in a subnet of its own, did one handshake with a bootnode and left. Its routing table was clean a minute later.
But twelve minutes later its answers to `lark-sample` still named 111 nodes, of which one was alive. A new node found the three honest servers only by FINDNODE.
Honest nodes that leave did the same, more slowly.

## Cause

A node counts as live until a request to it fails. Only those in the routing table are pinged. The rest of the list waited for a random query, and a node that has its peers
sends one a minute.

## Fix

A node in the list that has answered nothing for ten minutes is asked for its record. One failure takes it out of the samples, and three out of the list.
Two are asked at each tick, so a full list takes from 2 to 17 minutes more. Twelve minutes after the same attack, the samples named the three servers and no other.

Letting a node's standing expire without asking would cost no packets. But samples would then hold little more than the routing table, and [they are there to reach further](../../first-subnets.md).

## Cost

With a full list, up to 1,024 more requests in ten minutes, each with a handshake.

## Test

`nodes_that_have_left_are_no_longer_named_and_then_forgotten_without_any_query`, in `crates/net/src/discovery/crawl.rs`.
