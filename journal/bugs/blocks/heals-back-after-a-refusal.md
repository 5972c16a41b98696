# After refusing a block, a node healed back and erased a confirmed one

Fixed.

## How it showed

A node at confirmed block 2 refused a block 3 in pieces. It then healed to its peer's block 1, and no disk had block 2.

## Cause

A failed replay dropped the base, and without a base any pivot was allowed.

## Fix

The floor comes from the store's declared base, which no replay changes. See [where a store stands](../../where-a-store-stands.md).

## Cost

None.

## Test

`refusing_a_block_in_pieces_does_not_send_a_node_back_to_a_peer_that_is_behind` in `crates/sync/tests/traps/floor.rs`.
