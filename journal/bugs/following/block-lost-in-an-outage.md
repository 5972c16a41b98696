# A node that was a block behind when all stopped could not get that block

Fixed. The fix below has since been replaced, in part or whole, by [the block log](../../block-log.md), which has all saved blocks.

## How it showed

120 nodes were [killed for a minute](network-stays-behind.md). One came back at block 42, and stayed there with 81 peers while the others caught up. It began to heal once some were synced,
and was done within about 20 s. In another run such a node was still healing three minutes after the restart.

On uplinks of which the blocks need a third, 15 of 24 followers were a block behind at the outage. They all turned to healing, and none of them had reached a new root 60 roots later.

## Cause

Blocks that had been applied were kept only in memory. A restarted node fetches only those after its own root, and serves no root until it has caught up. So nobody nearby had the missing block,
and there was nobody to heal from. The few nodes that still had it might have no slot free, or never be dialled.

## Fix

A node keeps the last eight blocks that it has applied, each in a file of its own (`store/src/store/applied.rs`). By default a peer that is further behind was not synced at the outage. The writer saves a block just after its commit, so
no block with a wrong root is kept. An opening takes in those that parent hashes lead to from its base, if the network file vouches for that. They count as its own headers, and so do not make it ready.

They take at most 8 MiB, and count toward the size limit. A full disk removes them. At first each file was made anew, which took two syncs and an inode for each block. Now it is written over.

Two other ways were not taken. Fetching the blocks again after a restart is more than promise 3 allows, and a peer could ask for it. Serving stale roots before having caught up gives up a rule that serves promise 4.

A node that is more than eight blocks, or 8 MiB of them, behind all its peers still waits until one of them is synced, and heals.

## Cost

Each block is written once more, with one sync, before the next is applied or a validator is answered. There are eight more files in `state/`. Their loss does no harm, so the format's number is as it was.

## Test

`followers_that_were_a_block_behind_at_an_outage_of_all_go_on`, in `crates/sync/tests/traps/thin_uplinks.rs`. The first four in `outages.rs` beside it, and in the store
`applied_blocks_keep_within_their_room_and_count_toward_the_size_limit`.
