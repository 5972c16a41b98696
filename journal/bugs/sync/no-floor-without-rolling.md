# With `--roll-forward never`, a very old root wiped a resumed download after a window

Fixed.

## How it showed

A join had all its leaves when it lost its power. Its only peer then showed one old signed header. [The node waited](old-root-wipes-a-download.md) for the length of a window, and then healed to that state.

## Cause

A download's floor is the block that the store notes as its next. Only a download that rolls forward noted one.

## Fix

Every download notes the block after its first pivot. One that gets no blocks [notes each later pivot too](floor-stays-at-the-first-pivot.md).

## Cost

One empty write for each download. Such a download no longer waits for a window when the chain stands still.

## Test

`a_download_without_blocks_that_restarts_beside_a_peer_with_a_very_old_root_is_kept` in `crates/sync/tests/traps/floor.rs`, which now lasts for two windows.
