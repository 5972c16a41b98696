# A repair's search for deleted pages could take minutes

Fixed.

## How it showed

One of the store fuzzer's seeds from 80,000 to 81,000 with trials seemed to hang. Its repair spent over four minutes in the search.

## Cause

The [search](index-and-inventories-lost.md) gave up after a million tries. A try hashes every branch above the pages that it leaves out. That is a few where keys are hashes, and can be hundreds where they are chosen.

## Fix

It also gives up after eight million hashes, and asks by those whether the node is to stop.

## Cost

In a deep tree it tries fewer choices before it leaves the root to a heal.

## Test

`a_search_for_deleted_pages_gives_up_no_later_in_a_deep_tree` in `crates/store/tests/store/snapshots.rs`.
