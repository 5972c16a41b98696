# A follower with few slots swapped out its only useful peer

Fixed.

## How it showed

In a model with one honest server among 19, a follower with 2, 3 or 4 slots was stale for 1,744, 1,438 and 592 s of an hour.

## Cause

Such a follower dials one or two peers, and swapped one every 30 s whether or not any other brought it blocks. Dropping its surplus peers was as blind.

## Fix

A synced node spares the dialled peer that has delivered since any other did, or that is the only useful one.

## Cost

One of a follower's dialled peers can keep its slot by always being the first with a block. With up to three slots that is the only one, until the follower
is three roots behind and looks for more.

## Test

`a_follower_with_few_slots_keeps_the_only_peer_that_brings_it_blocks`, and the model above as
`a_follower_with_two_slots_does_not_swap_its_only_useful_peer_for_a_silent_one`, in `crates/net/src/peer_manager/tests/`.
