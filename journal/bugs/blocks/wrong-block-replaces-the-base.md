# A peer's block with a wrong root could replace the last complete state

Fixed. The fix has since been replaced by [checking the root before the write](../../root-before-the-write.md).

## How it showed

By reading, and then in a test. A block was too large for the memory, did not fit on the disk beside the old pages, and had a wrong root. A peer offered it, and
afterwards the node had no complete root.

## Cause

Such a block's pieces replaced the base to make room, and its root could only be compared after the last.

## Fix

Pieces whose root has not been compared are begun only if all of them fit. Otherwise the node heals toward that root, which costs the base only if peers prove state under it.

## Cost

Such a block is planned twice. If it does not fit, the follower needs a peer with the state, and fetches more than the block.
If something else fills the disk during the pieces, they still replace the base.

## Test

`a_peers_block_whose_pieces_do_not_fit_costs_the_base_only_if_its_root_is_served` in `crates/sync/tests/traps/all_or_nothing.rs`.
