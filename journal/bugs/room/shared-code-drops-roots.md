# Accounts that let go of a shared code made every node drop its held roots

Fixed.

## How it showed

Each block gave 100 accounts one code of 24 KiB, or took it away. At block 502 the node went from 128 roots to 2, with its folder far below the limit.

## Cause

A code counted as released once for each account. That upper bound was taken off the flat size, and was taken for what old roots keep on the disk.

## Fix

A code counts once for each collection. That alone is too little, since many shared codes give as large a sum. So a collection now lists the code that is really unnamed as soon as it has read
the accounts, and the next need not wait for its sweep (`maintenance/collect.rs`). Only that code costs roots, and each collection tells the size limit the true flat size.

## Cost

Accounts can be read more often: whenever distinct codes of a 64th of the store have been released, and not at most once in a window.

## Test

`accounts_that_let_go_of_shared_code_cost_no_held_root_and_do_not_lower_the_size_limit` and `code_that_is_named_again_at_any_time_before_its_sweep_stays` in `crates/store/tests/store/codes.rs`.
