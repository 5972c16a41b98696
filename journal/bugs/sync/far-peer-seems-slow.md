# A far peer whose first range was nearly empty was taken for useless

Fixed.

## How it showed

A joiner with two slots and a gang had one of 21 accounts after ten minutes. It had dropped its only honest peer, 400 ms away,
five times.

## Cause

The few bytes of that range, over a round trip, counted as the peer's rate.

## Fix

A peer is not useless for its rate while its last answer was complete and came within two seconds. To take no first rate from such
an answer was tried: fifty peers that shared a thin link then went unmeasured, and were taken for useless themselves.

## Cost

A slow peer keeps its place for as long as it is asked only for what it can send in two seconds.

## Test

`a_far_peer_whose_ranges_are_nearly_empty_is_not_useless` in `crates/sync/tests/traps/live_chain/`. The network in which it showed is
`a_joiner_with_two_slots_keeps_a_far_honest_peer_whose_first_range_is_nearly_empty` in `testing/simulator/src/tests/`, which other fixes
have since made pass without this one.
