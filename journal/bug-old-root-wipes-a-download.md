# After a restart, one very old root wiped a download

Fixed.

## How it showed

A join had all its leaves when it lost its power. Afterwards its root source was at block 0, as go-ethereum is after a crash, and the node healed to that state. With
`--roll-forward never`, a first peer that showed one old signed header did the same.

## Cause

A store that has never been complete has no floor, unless it is rolled forward by blocks. With no young root on offer, any root became the pivot.

## Fix

A download that is resumed takes no pivot until the head is fresh, or in the first quarter of the window by its date. Noting each pivot in the commit would let it go on
with a stale root that is no older than its own. That is one more notion of where a store stands, for a join that could not end in `synced` anyway.

## Cost

A download that is restarted while the chain stands still waits until the chain goes on.

## Test

`a_download_that_restarts_beside_a_source_at_its_first_block_is_kept` in `crates/sync/tests/traps/root_source.rs`, and
`a_download_without_blocks_that_restarts_beside_a_peer_with_a_very_old_root_is_kept` in `crates/sync/tests/traps/floor.rs`.
