# The blocks of a rehearsed restart counted under the real one

Fixed.

## How it showed

A halted network's restart was tried on a copy, and two blocks were made there. The real restart went on from the same block, with the same file and validators. The copy
then kept its block 2 as a floor and never reached the real block 1, and every node would have trusted that header.

## Cause

A restart's epoch is named by its number and by the block that it goes on from. Both were the same each time.

## Fix

The epoch's `handover` is a hash of that block and of the time at which the file was written, so each restart's headers name an epoch of their own. The file names the block in `restarted_from`.

At first the file only noted the time, and headers that were dated earlier were refused. That failed both ways. A rehearsal that went on after the real file was written, or whose clock
was ahead, was still trusted and read. And the real blocks of a validator whose clock was behind the file's were refused.

An epoch number taken from the clock would have been shorter, but people read that number.

## Cost

The network file has one more key. Validators who build headers with their own code take the first one's `handover` from the file. Two operators who each run `network restart` get two networks, so one file must be handed round.

## Test

`the_blocks_of_an_earlier_restart_from_the_same_block_count_for_nothing`, `a_rehearsal_that_goes_on_after_the_real_restart_counts_for_nothing` and
`a_restarted_network_goes_on_though_its_validators_clocks_are_behind_its_files` in `crates/sync/tests/traps/network_files.rs`.
