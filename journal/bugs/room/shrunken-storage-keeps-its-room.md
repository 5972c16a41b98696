# Contracts that lost most of their slots kept the folder over its limit

Fixed.

## How it showed

Trees that had a page and lost all slots but one stayed over the size limit, however long the store cleaned. Accounts whose inline slots were deleted were found to do the same.

## Cause

A tree never went back inline, and a page has a heading, and its share of the snapshots and the reserve.

Whether a page gets a delta was decided before its accounts' inline slots were edited. So those edits counted neither toward the delta's limit nor toward what the page had lost.

## Fix

A plan that leaves a tree with one page of at most 3 KiB is made again, with that tree inline. The choice between a delta and a new page is made last, from the real changes. The delta of a small page may have about a third of
its size, and not half.

## Cost

A write in which a tree goes back inline is planned twice.

## Test

`trees_that_have_lost_nearly_all_their_slots_fit_the_size_limit` and `accounts_that_have_lost_the_slots_beside_them_fit_the_size_limit` in `crates/store/tests/store/room.rs`.
