# A node with no free slot never got a peer that took over a second to answer its dial

Fixed.

## How it showed

In simulator seed 1000036000394 a node with three slots stayed at block 2 for ten minutes. It dialled its only honest peer, 368 ms away, again and again, and hung up each time that the peer answered.

## Cause

A dial keeps its slot for a second, so that nodes which never answer hold up no others. After that a near node was dialled for the same swap, answered first and took it. The far one then found no swap due.

## Fix

While a node needs peers, one that it has dialled gets a swap if another has had one since that dial began. It may also take the place of a peer that overtook it, and [only of such a one](slow-dials-throw-each-other-out.md).
So which nodes get a slot depends on whom we dial, and not on who answers soonest.

## Cost

One more swap for each slow dial that succeeds.

## Test

`a_far_server_gets_the_swap_that_it_was_dialled_for_though_a_near_one_has_answered_first` in `crates/net/src/peer_manager/tests/`, and
`a_follower_that_has_fallen_behind_gets_its_far_honest_peer_back` in `testing/simulator/src/tests/`.
