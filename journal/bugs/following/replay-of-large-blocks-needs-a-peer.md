# After a crash, a replay of large blocks did not go on without a peer

Fixed. Release 0.4.0 has this bug. A tester of the limits found it.

## How it showed

A cold node was killed in a replay of blocks of 1.2 MB, and was started while its only peer was down. It had all of those blocks on its disk, and wrote nothing until the peer was back. The manual promises that it goes on.

## Cause

The node had saved the highest header that it had heard of, but not the headers that lead there. So it held back the last block of any run, which might be one that the validators have refused.
A run has at most the bytes that one write merges, which was one block here. Nothing was left of it, although that block's signed child was in memory.

## Fix

The run is checked together with the block after it (`Follower::next_blocks`). That also helps a complete store whose saved blocks are large. It has no cost.

## Test

`a_replay_of_large_blocks_is_finished_with_no_peer_though_the_headers_after_them_are_lost` in `crates/sync/tests/traps/live_chain/replays.rs`. It fails without the fix.
