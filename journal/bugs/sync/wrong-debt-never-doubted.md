# A flipped bit in the store's own copy of a debt was never doubted

Fixed.

## How it showed

It was found by reading, and staged by changing a debt in a snapshot under a valid checksum. The store went on reporting that debt, which no honest peer can settle.

## Cause

A doubt [read the debts from the store](doubt-keeps-a-wrong-storage-root.md), which took them from its memory. Commits and snapshots are written from there too, so a restart need not help.

## Fix

After a doubt the store works out each open debt from its account. A difference is damage, and a repair makes all debts again. To correct that one debt would not do: if the bit is in its key, the true debtor has none.

## Cost

Each doubt reads the pages of the accounts that have debts. There are at most three until the store is complete.

## Test

`a_debt_that_is_wrong_in_the_store_itself_is_damage_once_it_is_doubted` in `crates/sync/src/jobs/write.rs`.
