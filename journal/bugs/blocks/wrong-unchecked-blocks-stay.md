# Wrong blocks that had to be written unchecked stayed until a peer healed them

Fixed as far as there is room. Found by a review, and shown on real nodes by a tester of the validators' side.

## How it showed

A node had given up its root on a small disk, and its peers were gone. It was given three large blocks of a branch that the validators then left. All the right blocks no longer gave it a root.

## Cause

Beyond 8 MiB or 128 blocks, waiting blocks were written for good, over leaves that the right blocks do not set.

## Fix

Those writes are provisional, in the new position `Tentative`. The store compacts first, and rolls them back when the block after its base is submitted again.

Two other ways were weighed and not built. Keeping all blocks in the block log takes memory and time without bound, since each new block has the root of all worked out. Refusing more blocks would stop a network whose nodes all stopped in a heal.

What is left: nothing is compacted under provisional writes, so they become final when the size limit or the disk has no more room. The old leaves and the new cannot both be kept without that room, and nothing shows which are right until the last block. Passing the limit would only move that point to the end of the disk, which was too small for the heal already.

## Cost

Format 12, and a compaction before the first such write. A repair rolls these blocks back, and they have to be submitted again.

## Test

`wrong_blocks_that_had_to_be_written_are_rolled_back_for_the_right_ones_whenever_it_crashes`, and for what is left `known_issue_wrong_blocks_that_have_filled_the_size_limit_are_rolled_back_too`, in `crates/store/tests/store/unchecked.rs`.
