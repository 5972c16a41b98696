# The layout of a destroyed tree could make the flat size drift

Fixed.

## How it showed

It was found by reading. The test below destroys trees in which every other page has a single leaf.

## Cause

The flat size of a large tree that is dropped was scaled from every *n*th page, which its maker can foresee.

## Fix

The sample is drawn with the store's secret salt, and in proportion to the pages' sizes. Its error is zero on average for any layout.

## Cost

After a tree of over 256 pages is destroyed, two nodes report slightly different flat sizes.

## Test

`no_layout_of_the_trees_that_are_destroyed_makes_the_flat_size_drift` in `crates/store/tests/store/layout.rs`.
