# After a repair, a node denied blocks that it had confirmed

Fixed. A tester of the tools found it.

## How it showed

One bad sector set a node back from block 10 to 2. It applied its saved blocks again, and then answered -32020 to all of them but the last.

## Cause

They were applied as one, which shows nothing of each.

## Fix

A complete store applies each block by itself, up to the newest that it has confirmed.

## Cost

Such a recovery takes one write for each block.

## Test

`confirmed_blocks_that_are_applied_again_after_damage_are_still_confirmed` in `crates/sync/tests/traps/losses.rs`.
