# A damaged node far ahead of its peers waits for them, and they for it

Fixed. What is called open below was closed by [serving blocks from before the window](../../old-blocks.md), and that test has lost its prefix.

## How it showed

With two real nodes. One confirmed blocks 2 to 14 while the other was down at block 1, and then lost a sector of its oldest pages. Both stayed `syncing`, though one had a whole root and the other
every block since. With blocks 2 to 6 both recovered. No answer was wrong.

What is open showed with blocks 2 to 150, after the same damage and after the loss of all files but the block log.

## Cause

The damaged node may not heal to a root below its floor, so a peer has to get there first. That peer has nobody to heal from, and needs the blocks. A restarted node offered only its last eight.

## Fix

A node that has no root offers all the blocks that lead to its base. That costs reading at most 16 MiB at such an opening.

## What remains

Blocks are served and fetched only within the window, while the block log can have thousands. Submitting the older ones to the peer again gets both going: with 150 blocks, the first 25 did.

Not built: letting the damaged node heal to a root below its floor, without reading there, when its saved blocks lead from that root to the floor. It would be the only exception to the floor's rule.

## Test

`a_node_that_has_lost_pages_offers_all_its_blocks_so_that_a_peer_can_get_to_its_root` and `known_issue_a_node_that_has_lost_pages_offers_blocks_from_before_the_window` in `crates/sync/tests/traps/lost_blocks.rs`.
