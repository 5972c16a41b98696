# A peer's blocks, or a full disk, made a replaced block final

Fixed. The fix has since been replaced by [checking the root before the write](../../root-before-the-write.md).

## How it showed

In tests of a node whose heal had replaced its root, and which had been handed [a block with a wrong root](unchecked-block-stays.md).

- A peer that had blocks and no root sent the chain from the next number on. The node never became whole. After one more submitted block, not even all the right ones could make it so.
- Something else filled the disk, so that the write which takes the block back failed. When there was room again, the block had become final.

## Cause

- Only a submitted block's parent was compared with the unchecked block. A peer's was replayed over it by its number, and the next submitted block then seemed to be built on both.
- A node cleans while it waits for room, and cleaning makes provisional writes final. It spared a small heal over a complete root, and nothing else.

## Fix

- A peer's block that is not built on the tip takes the unchecked block back too. The node then fetches the right one.
- Cleaning spares an unchecked block as it does a heal, if it and the writes since have less than 64 MiB. So that its own garbage cannot be what fills the disk, the store first cleans as it does before a heal.

## Cost

A store with much garbage asks the disk for room once more for each such block.

## Test

`a_peers_blocks_are_not_replayed_over_a_block_that_the_validators_have_replaced` in `crates/sync/tests/traps/blocks/`, and
`a_disk_that_something_else_has_filled_does_not_make_a_wrong_block_final` in `crates/store/tests/store/unchecked.rs`.
