# After damage, `block` and `backup` went by a block before a confirmed one

Fixed. The fix below has since been replaced, in part or whole, by [the block log](../../block-log.md), which has all saved blocks.

## How it showed

Simulator seed 771 destroyed the log's last write. The repair took the store from confirmed block 17 back to 16, and `block` would have had 17 signed twice.

## Cause

Commands looked only at the log, and nothing there showed the loss.

## Fix

They also read the file `submitted`, which now has a checksum, and refuse while it has a later block than the store. The file goes when the base is replaced by a
block of another chain.

## Cost

Such a store cannot be backed up until its node has run. If the file is lost as well, or did not fit on a full disk, nothing shows the loss.

## Test

`no_command_goes_by_an_earlier_block_when_damage_has_cost_a_confirmed_one` in `crates/node/tests/cli/standing.rs`.
