# A large block stayed with a slow peer for five roots

Fixed.

## How it showed

A block of 600 kB went to a peer that was slow with it, while another, 100 ms away, was idle. The follower passed it after 5.3 s,
with a second between roots. Seed 20902706 of the simulator was the same.

## Cause

A follower measures its peers by small replies, whose time is mostly the round trip. So all seemed slow for a large block, and its
deadline was long.

## Fix

The first holder of blocks has them alone for at most a root interval for each block that is wanted. Later rounds keep their
deadlines.

## Cost

A block that takes longer than a root interval to arrive may be fetched twice, if another peer is idle and our link does not seem
full.

## Test

`a_large_block_that_a_slow_peer_holds_is_asked_of_an_idle_fast_one_within_two_roots` in `crates/sync/tests/traps/live_chain/`,
and that seed in `testing/simulator/src/tests/`.
