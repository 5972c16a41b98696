# Blocks that were replayed over a heal took the folder past its limit

Fixed. The fix below has since been replaced, in part or whole, by [checking the root before the write](../../root-before-the-write.md): no block is on trial any more.

## How it showed

A store in an unfinished heal was given one batch of blocks after another, each of several portions. Nothing was cleaned, and its folder passed the limit.

## Cause

A write in portions or pieces kept the last complete root whatever the size of the folder, since it stands for one checked write. Over a heal it does not: any number
of them can follow each other before a root is reached. Portions made that common, as they begin at about 17,000 changes with the least memory.

## Fix

Only a write that begins on a complete store, or is on trial, keeps the root regardless. Others count as the writes of the heal do, and keep it
[while there is room](heal-without-room.md).

## Cost

Such blocks can cost the held roots, and at the size limit the last complete root, as smaller ones always could.

## Test

`blocks_of_many_portions_that_are_replayed_over_a_heal_keep_within_the_size_limit` in `crates/store/tests/store/large_heals.rs`.
