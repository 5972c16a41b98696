# `finalized` went back to an ancestor that was dated ahead

Fixed. A tester of validators found it.

## How it showed

Block 2 was dated 100 s ahead. When that time came, a restarted follower at block 20 met a peer at 2, and went back there.

## Cause

Dates decided whether a header could be an ancestor, though the block log proved that it was.

## Fix

Parent hashes are asked first (`crates/sync/src/chain/links.rs`).

## Cost

None. Dates still decide where the block log and the held roots do not reach.

## Test

`a_follower_does_not_go_back_to_an_ancestor_from_the_future_that_becomes_fresh` in `crates/sync/tests/traps/links.rs`.
