# A follower never caught up if the network kept under 32 roots

Fixed. A tester of validators found it in 0.2.0.

## How it showed

The network kept 16 roots, and blocks had 100 kB. A follower that had been stopped for 24 blocks stayed 32 behind a healthy peer, received over 300 MB in three minutes, and never healed.

## Cause

For a large block among the newest 32, the header is fetched first, so that the block can come in chunks. A header below the window is dropped as soon as it comes, and so it was asked for again for ever.
The peer counted as sending the block, so no heal began.

## Fix

The header goes first only within the window (`sync/src/chain/fetcher.rs`). An older block is fetched whole, with its header. That costs nothing, since its chunks could never be asked for.

## Test

`a_follower_that_was_away_for_longer_than_a_short_window_catches_up_by_large_blocks` in `crates/sync/tests/traps/chunks.rs`.
