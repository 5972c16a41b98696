# A peer's block with a wrong root could still replace the state before it

Fixed. The fix has since been replaced by [checking the root before the write](../../root-before-the-write.md).

## How it showed

It was suspected by reading, and then staged in two ways with a block that is too large for one write. Under a quota, the disk filled and the cleaning that followed made the pieces final.
And after a kill the block was written a second time, over its own pieces, which no longer fitted. Either left a node without a peer with no complete root.

## Cause

Only an estimate of the room protected the base. A quota is not in that estimate, and a second attempt made none.

## Fix

A peer's block whose root has not been compared is on trial, as a submitted one is. Whatever fails, an opening takes it back. If it fills the disk, the node heals
instead, which replaces the base only for a root that a peer proves.

## Cost

None.

## Test

The two tests named `a_peers_block_with_a_wrong_root_that_…` in `crates/sync/tests/traps/all_or_nothing.rs`.
