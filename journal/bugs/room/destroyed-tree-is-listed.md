# Destroying a tree took memory for each of its pages

Fixed.

## How it showed

A block of one change destroyed a tree of 65,536 pages, and took 8 MB. That is twice the tree's index, and no part of `--memory` allows for it. A tree of a million pages would take over 120 MB.

## Cause

Only 256 of those pages are read, to estimate the flat size, but all were listed to draw them. While earlier roots held the tree, the scrub listed them again, and so did the choice of the roots to give up.

## Fix

The sample goes through the index twice: once to count the pages of each size, and once to take those that were drawn. They are the same pages as before.
The scrub lists 6,144 held pages at a time, and the choice of roots keeps one sum for each write.

## Cost

A second walk through the tree's index, and one through the held pages for each 6,144 that a scrub reads.

## Test

`crates/store/tests/wipe_memory.rs`.
