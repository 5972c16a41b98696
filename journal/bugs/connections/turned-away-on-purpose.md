# Two bad nodes could take every dial of a node that was behind

Fixed.

## How it showed

In a test of the peer manager. Two nodes take turns: each signs a record without state just before it answers our dial, and is refused. In a hundred dials no other server got one, so no peer was ever swapped.

## Cause

A node that answered and found no slot [is dialled first for the next swap](../following/trailing-far-laggards.md). That was meant for one that another dial had overtaken, but held for any refusal.

## Fix

It holds only if another node that we dialled has got a slot since that dial began. Any other refusal is a failure, as it was before. So each such favour costs a slot that really changes hands.

## Cost

None.

## Test

`two_nodes_that_have_themselves_turned_away_cannot_keep_every_swap_from_the_others` in `crates/net/src/peer_manager/tests/`.
