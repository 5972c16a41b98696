# A backup of a backup lost its block's transactions and fees

Fixed. Found by a tester of the operator's tools.

## How it showed

The copy lacked both files, and the command warned of it.

## Cause

It only ever asked a running node for them.

## Fix

It takes the source's files if they are of the same block.

## Cost

None.

## Test

`a_backup_of_a_backup_has_its_transactions_too`
