# A code that over 100,000 accounts named was not restored from the block log

Fixed. Found by a tester of the store.

## How it showed

One bit flipped in a code that 104,000 accounts named, and that four saved blocks had. The node had no root from then on. With 96,000 accounts it recovered.

## Cause

A repair lists at most 100,000 debts for code. While any were unlisted, no blocks counted as completing the store.

## Fix

Owed code that any saved block has is written first, and the remaining debts are listed, before blocks are tried. Code is checked by its hash, so that needs no root.

## Cost

An opening that owes lost code reads the saved blocks once more.

## Test

`code_comes_back_from_a_saved_block_however_many_accounts_name_it`, in `crates/store/tests/store/lost_code.rs`.
