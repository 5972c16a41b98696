# One valid block stopped a follower on the advised disk

Fixed.

## How it showed

A state of 259 MB, on a disk of the advised size. A block of 584 kB added a slot to each of 8,000 contracts. The follower's disk was full again and
again, and it was still stuck after 90 s.

## Cause

A write was bounded by memory alone. After a full disk the node waits for 128 MiB, and then made the same, larger write again.

## Fix

A write of over 64 MiB must leave room to clean one file and to write a snapshot (`store/pieces.rs`). Smaller ones are always tried, so a disk that something else has
filled is still waited for. If a write does not fit, the store cleans first. If that is too little:

- A peer's block goes in pieces. They are provisional while there is room. Then they replace the last complete root, and the store cleans between the rest.
- A submitted block is planned without being written, and is refused with "not enough room".

A block that fits the memory has its root compared before any of that. The follower above now takes the block within 5 s, its disk is never full, and it writes 0.4 GB.

## Cost

A follower whose pieces replace its root loses its held roots, and says `syncing` until the last piece. If that block is also too large for the memory, the follower [heals instead](../blocks/wrong-block-replaces-the-base.md).
A validator's node needs room for all pages that a block rewrites. A large submitted block that may not fit is planned twice.

## Test

`crates/store/tests/store/room.rs`, and `a_block_that_does_not_fit_on_the_disk_is_refused_and_is_taken_once_there_is_room` in `crates/sync/tests/traps/all_or_nothing.rs`.
