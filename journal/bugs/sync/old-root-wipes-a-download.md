# After a restart, one very old root wiped a download

Fixed. With `--roll-forward never` that [took a second fix](no-floor-without-rolling.md).

## How it showed

A join had all its leaves when it lost its power. Afterwards its root source was at block 0, as go-ethereum is after a crash, and the node healed to that state. With
`--roll-forward never`, a first peer that showed one old signed header did the same.

## Cause

A store that has never been complete has no floor, unless it is rolled forward by blocks. With no young root on offer, any root became the pivot.

## Fix

A download that is resumed takes no pivot until the head is fresh, or in the first quarter of the window by its date.

That alone kept a halted network halted, if its validator's node was the one that was downloading: the node waited for a new block, and the validator needed the node's state to make one.
So under validators a download that has a floor goes on at once. One that has none waits for the length of a window, in which any peer can show it a later header. Under a root source nobody waits for the node.

Without a floor a download may still heal to an earlier root within the window of a recent head, as it may without a restart, when peers offer no later one. It has declared and confirmed nothing,
and it fetches again only what those blocks changed.

## Cost

While the chain stands still, a restarted download waits under a root source, until the chain goes on.

## Test

`a_download_that_restarts_beside_a_source_at_its_first_block_is_kept` in `crates/sync/tests/traps/root_source.rs`, and
`a_download_without_blocks_that_restarts_beside_a_peer_with_a_very_old_root_is_kept` and
`a_download_that_restarts_while_the_chain_stands_still_ends_and_takes_the_next_block` in `crates/sync/tests/traps/floor.rs`.
