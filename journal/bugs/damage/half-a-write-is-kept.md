# A repair kept half of the last write, and that cost the confirmed root

Fixed. Found by a tester of the store.

## How it showed

A lone validator's node confirmed a block that cleared or split a page, and was killed. The last 4,096 bytes of its log were zeroed. It had no root from then on. With all of the block's write zeroed, it recovered.

## Cause

The mark's note said that the write was final, so the repair applied what was left of it. A clear record dropped the old page, and the page that replaced it was gone. A block has only the changed leaves.

## Fix

[One sequence of steps](../../one-recovery.md). Half a write is kept if it gives the root, by itself or with the saved blocks. Otherwise the store goes back to the commit before it.

## Cost

Such a repair reads the store three times or more, where it read it once.

## Test

`no_sector_of_the_last_blocks_costs_the_confirmed_root` and the three tests after it, in `crates/store/tests/store/last_writes.rs`.
