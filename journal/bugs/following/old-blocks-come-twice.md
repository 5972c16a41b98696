# Old large blocks crossed a thin link two or three times

Fixed, but for blocks that peers of 0.2.0 have only on disk. A tester of joins found it in 0.2.0.

## How it showed

A follower on 4 Mbit/s with twelve peers missed seven blocks of 2 MB, and then 36 tiny ones. Its link needs 28 s for them.

| | time | copies |
|---|---|---|
| 0.2.0 | 83 and 98 s, and a heal | 3.0 and 3.5 |
| once [unfinished replies showed a full link](../sync/late-replies-thrown-away.md) | 53 s; other runs healed | 1.9; over 2 in other runs |
| in chunks, four runs | 36 to 51 s | 1.2 to 1.8 |

## Cause

Only the newest 32 blocks came in chunks. A whole block that shares a thin link is late, and the node cannot tell that from slow peers until over a third of them are sending. Each try costs a whole copy.

## Fix

Any block of over 64 KiB whose header is held is asked for in chunks, oldest first. Released nodes already answer that. A refusal of an old block is no failure of its peer, and all old blocks are then fetched whole.

That left two ways for a block to come whole, which were closed later:

- A restarted node is told only the newest headers. It asked for each older block with room for the size of the last, so any that was no larger came whole. It now asks for the header first if it expects over 64 KiB.
- Peers served chunks only from memory. They now read the block from their disk, in the lane for state.

That follower then took 1.1 and 1.2 copies. With eleven of the twelve peers restarted it took 1.2, against 1.7 without this.

## Cost

An old large block takes one more request, for its header.

At first those went one at a time. A tester of the fix had a follower, 240 ms from its server, miss 115 blocks of 80 kB: it needed 41 s, where it had needed 14 s.
A peer was asked for no header beyond a block that was coming in chunks. Without that rule it took 28 s. And a peer whose rate is unknown gets one request at a time, which headers are too small to change.
With up to twelve requests for headers it takes 11 s. `the_headers_of_later_blocks_do_not_wait_for_the_chunks_of_the_first` and `several_headers_are_asked_of_a_peer_at_once` test the two.

At first a server read the whole block for each request for chunks, since a record's checksum covers all of it. A tester of the fix had eight honest followers make it read 9.1 GB to send 128 MB. That is now 0.3 GB.
It now reads the block once, and keeps a checksum of each 4 KiB in memory: at most 1 MiB for the largest block log. A cache of whole blocks was not chosen, since askers at different blocks would evict each other.
`a_block_on_disk_is_read_whole_only_once_for_all_its_chunks_and_none_is_sent_damaged` tests that.

Peers keep no signed list for an old block. So a forged chunk shows only at its end, which costs one more copy and its sender a ban.

## What is left

Peers of 0.2.0 that have restarted, or whose memory for blocks is full, refuse the chunks of old blocks. Those then come whole, and some of them twice.

With eleven of twelve such peers restarted, two runs took 1.7 and 2.2 copies, and two without the fix 1.5 and 1.7. So this case may have become a little worse, though runs vary by as much.
Giving up a block's chunks at the first refusal, even if some had come, did not help: 1.7 to 2.2 in four runs.

## Tests

In `crates/sync/tests/traps/slow_replies.rs`, `old_large_blocks_cross_a_thin_link_about_once` and `old_large_blocks_come_in_chunks_though_their_headers_were_never_announced` fail without their fixes.
So does `chunks_of_a_block_that_is_only_on_disk_are_served_and_hold_up_no_new_block`, in `live_chain/catching_up.rs`. `known_issue_so_do_those_that_released_peers_have_only_on_disk` bounds what is left.
