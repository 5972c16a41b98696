# The flat size of a destroyed tree could be off by more than a percent

Fixed.

## How it showed

The test of the flat size holds the estimate to a percent, and 2 of 12 salts missed that.

## Cause

Only 256 pages of a large tree are read, one from each stretch of its records in the order of the keys. A stretch had pages of all sizes, and a small one is mostly its heading.

## Fix

The pages are sorted by size first, so each stretch has pages of one kind. The estimate is still right on average. With 40 salts it was off by 0.09% at most.

## Cost

Sorting the list of the tree's pages.

## Test

`whatever_its_salt_a_store_measures_a_destroyed_tree_to_within_a_percent` in `crates/store/tests/store/space.rs`.
