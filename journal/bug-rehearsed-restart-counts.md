# The blocks of a rehearsed restart counted under the real one

Fixed.

## How it showed

A halted network's restart was tried on a copy, and two blocks were made there. The real restart went on from the same block, with the same file and validators. The copy
then kept its block 2 as a floor and never reached the real block 1, and every node would have trusted that header.

## Cause

A restart's epoch is named by its number and by the block that it goes on from. Both were the same each time.

## Fix

The file also has `restarted_ms`. A header of that epoch which is dated earlier is not trusted, and is contradicted if it is on the disk. Its sender is not blamed. A saved
history counts only under the restart that it was begun under. The first block is dated no earlier than the file, whatever its maker's clock says.

An epoch number taken from the clock would have been shorter, but people read that number.

## Cost

The network file has one more key, and `validators.rlp` knows its files by another hash. If a validator's clock is behind that of the machine which wrote the file, its later blocks are refused until it has passed that time.

## Test

`the_blocks_of_an_earlier_restart_from_the_same_block_count_for_nothing` in `crates/sync/tests/traps/network_files.rs`.
