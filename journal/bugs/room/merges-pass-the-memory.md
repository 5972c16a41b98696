# A small block that merged many branches took far more memory than a write may

Fixed.

## How it showed

48 trees of 170 kB each were a few tiny pages short of becoming one page. A block of 60 slots for each then took 21 MB, where a write was allowed 2 MiB.

## Cause

A plan works through its pages in chunks, and checks its size between them. A branch that is merged counted as nothing there, so one chunk could hold any number.
That mattered little while such a branch had 16 KiB. [With tiny pages](folder-passes-its-limit.md) it can have 1 MiB.

## Fix

It counts as all the pages under it. The same block takes 4.5 MB.

## Cost

None.

## Test

`crates/store/tests/merge_memory.rs`.
