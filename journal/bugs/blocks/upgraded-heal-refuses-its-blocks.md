# A node that was upgraded in a large heal refused the blocks that it asked for

Fixed. Found by a tester of the operator's tools.

## How it showed

A node of 0.1.0 had lost its root in a heal. After the upgrade it answered block 5 with "it needs block 6 next", and block 6 with "its parent is missing", for ever.

## Cause

Format 10 does not say how far a heal has gone. The first write of unchecked blocks put their own number there. The engine then took the blocks to have passed the heal without completing the store, and gave up their tip.

## Fix

Unchecked blocks leave that number alone. And a store without its base takes the block after its tip even if the engine has given that up, unless a peer is serving a heal. That also covers a folder in which 0.2.0 has already written the wrong number.

## Cost

None.

## Test

`with_stray_blocks`, in `crates/store/tests/store/unchecked.rs`, asserts the first part. `a_node_without_a_root_takes_the_block_that_it_has_asked_for`, in `crates/sync/tests/traps/confirmations.rs`, shows the second.
