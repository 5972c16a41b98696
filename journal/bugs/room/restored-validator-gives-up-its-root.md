# A restored validator's node gave up its confirmed root

Fixed. Found by a tester who followed others' leads.

## How it showed

A node confirmed a block, and was restored from its backup. In a large heal on a small disk it gave that root up without being told to.

## Cause

What was confirmed is in the block log's floor, and a backup had no block log.

## Fix

A backup gets a block log with the floor and the notes on the chain, and no blocks.

## Cost

One small file. Any node that starts from a validator's backup waits for room as that one would. Backups of earlier releases still have no floor.

## Test

`a_root_with_confirmed_blocks_waits_for_room_in_a_restored_backup_too`
