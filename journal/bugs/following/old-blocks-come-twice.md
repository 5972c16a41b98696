# Old large blocks crossed a thin link two or three times

Fixed for blocks that the peers have in memory. A tester of joins found it in 0.2.0.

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

## Cost

Peers keep no signed list for an old block. So a forged chunk shows only at its end, which costs one more copy and its sender a ban.

## What is left

Peers that have restarted, or whose memory for blocks is full, have old blocks only on disk. Those still come whole, and some of them twice. To serve a chunk from there would take a read of the whole block.

With eleven of the twelve peers restarted, two runs took 1.7 and 2.2 copies, and two without the fix 1.5 and 1.7. So this case may have become a little worse, though runs vary by as much.
Giving up a block's chunks at the first refusal, even if some had come, did not help: 1.7 to 2.2 in four runs.

## Tests

In `crates/sync/tests/traps/slow_replies.rs`, `old_large_blocks_cross_a_thin_link_about_once` fails without the fix. `known_issue_so_do_those_that_peers_have_only_on_disk` bounds what is left.
