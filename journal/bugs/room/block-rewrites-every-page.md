# A small block of chosen keys had every page written again

Fixed.

## How it showed

A block of 3 MB took 7.6 s on a state of 1.9 GB ([the measurement](../../attacking-the-bound.md#a-small-block-that-rewrites-every-page)). Only the validators bounded how often one came.

## Cause

A page was written again when one of its small subtrees appeared, vanished or grew too large, since a delta could not say that. Besides, all deltas had the same limit, so blocks could fill them all and one more
could have them all fall due.

## Fix

A delta can reshape its page: the subtrees that it lists replace those that they overlap (`crates/store/src/pages/reshape.rs`). Each page draws its delta's limit with the store's salt.

A page is now written again only for changes that have filled its delta, or that have deleted a sixteenth of it. Earlier blocks have paid for what is deleted, so the writes are in proportion to the blocks over time. One block
that deletes can still write far more than its size, [if the size limit has room for that](folder-passes-its-limit.md).

## Cost

The format: a delta has one more byte. A page whose delta reshapes it is decoded whole for each change, until it is written again. A page that turns out to need more than a plain delta is read twice.

## Test

In `crates/store/tests/store/room.rs`: `what_a_block_writes_is_in_proportion_to_its_size`, `a_delta_can_add_split_join_and_empty_small_subtrees` and
`however_the_deltas_have_been_filled_no_small_block_has_most_pages_written_again`.
