# Wrong blocks that had to be written unchecked stayed until a peer healed them

Fixed as far as there is room. Found by a review, and shown on real nodes by a tester of the validators' side.

## How it showed

A node had given up its root on a small disk, and its peers were gone. It was given three large blocks of a branch that the validators then left. All the right blocks no longer gave it a root.

## Cause

Beyond 8 MiB or 128 blocks, waiting blocks were written for good, over leaves that the right blocks do not set.

## Fix

Those writes are provisional, in the new position `Tentative`. The store compacts first, and rolls them back when the block after its base is submitted again.

Two other ways were weighed and not built. Keeping all blocks in the block log takes memory and time without bound, since each new block has the root of all worked out. Refusing more blocks would stop a network whose nodes all stopped in a heal.

Nothing is compacted under provisional writes, so at first their own garbage made them final: 40 blocks of 20 kB did, beside a slack of 800 kB. The state under them is now pinned when room is short, as the base under a heal is, and that garbage goes.

What is left: they become final when the size limit or the disk has no room for the old leaves beside the new. Nothing shows which are right until the last block. Passing the limit would only move that point to the end of the disk, which was too small for the heal already.

That was tried all the same. Without the limit the test of what is left passes, with its folder at 155% of the limit. Waiving it only for writes that are provisional already took the two tests of small unchecked blocks to 110% and 116%, and did not make that test pass.

No store can have both. Until the last block, either the old leaves or the new may be the right ones, and with the peers gone nobody can send the old ones again. The root can be checked only with all of the new ones at hand.
Blocks that replace every key make those two sets twice the flat size, in random bytes, and the limit is one and a half times. The node serves no root meanwhile, so no answer is wrong.

## Cost

Format 12, and a compaction before the first such write. Near the limit, each such write waits for compaction. A repair rolls these blocks back, and they have to be submitted again.

## Test

`wrong_blocks_that_had_to_be_written_are_rolled_back_for_the_right_ones_whenever_it_crashes`, `wrong_blocks_whose_writes_have_filled_the_size_limit_are_rolled_back_too`, and for what is left `known_issue_wrong_blocks_that_replace_more_than_the_size_limit_holds_are_rolled_back_too`, in `crates/store/tests/store/unchecked.rs`.
