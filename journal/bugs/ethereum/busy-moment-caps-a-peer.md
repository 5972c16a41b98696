# Three busy seconds held a peer to one request at a time for good

Found by a tester of clients, against real go-ethereum that answered empty what it had no room for. It came with [the fix for reth](heal-from-reth.md), and no release has it.

## How it showed

A `snap/2` peer, 100 ms away, admitted one request at a time for 3 s of a heal. The node never again had two open there, and a heal of seconds took about 110 s.

A join from one peer that admitted one request, and refused a fifth at random, had not ended after 60 s. In our run of that case the join ended, and the follower then fell nine blocks behind.

## Cause

Only a refusal changed the limit, and no answer raised it.

In the second case a single empty answer was believed. A lone refused range meant that the root had gone. That moved the pivot, and lifted the limit, so that up to 18 requests went out to be refused.
A list that was refused for want of room was not asked for again either.

Our first guess was that such a list began each of those heals. But that chain has one block whose list does not give its root, and it is healed over without any refusal too.

## Fix

`sync/src/peers/admission.rs` now judges all empty answers for something that the peer should have, lists too.

- Every eight answers raise the limit by one.
- A refusal is believed when it is at least the third in a row, and the peer had nothing else to answer. A list that the peer marks as missing is believed at once, since a busy peer sends no entry at all.

Lifting the limit after one successful try was rejected: reth admits a third request whenever the timing suits it, and would then refuse sixty.

With the fix, the first case has 64 requests open again within 10 s, and is synced. In the second the join and that heal ended in three runs of three; the heal takes about 15 s at one range in each round trip.
The heal from a peer with reth's rule took 10 s, with 30 refusals. It took 32 s before, with one.

## Cost

A peer whose limit is real refuses up to one request in nine. A root that has really gone can take two more round trips to give up, and the peer's backoff grows by about 0.6 s meanwhile.

## Tests

In `crates/sync/tests/traps`, and each fails without the fix:

- `a_peer_that_was_busy_for_a_moment_is_asked_for_many_ranges_together_again`
- `a_peer_that_twice_has_no_room_for_a_list_is_asked_for_it_again`
- `a_heal_keeps_its_pivot_while_its_only_peer_admits_one_request_and_refuses_every_fifth`

`a_peer_that_never_has_room_for_a_list_is_healed_from` guards the opposite case.
