# A damaged node called a right block wrong, and confirmed a wrong one

Fixed.

## How it showed

While a node fetched lost pages it refused a right block for its root. Without a peer it confirmed a made-up root and passed it on.

## Cause

Submitted blocks were replayed over a store that lacked pages, as if only a heal had changed it.

## Fix

The commit records that damage has cost records. Until the store is complete again, a block is not written and gets "still syncing". See [where a store stands](../../where-a-store-stands.md).

## Cost

A damaged node takes no blocks until it has healed. The disk format changed.

## Test

`a_node_that_has_lost_records_neither_confirms_nor_blames_a_block_until_it_has_healed` in `crates/sync/tests/traps/all_or_nothing.rs`.
