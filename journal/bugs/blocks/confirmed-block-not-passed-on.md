# A confirmed block was never passed on if its node restarted first

Fixed. The fix below has since been replaced, in part or whole, by [the block log](../../block-log.md), which has all saved blocks.

## How it showed

The node was synced at block 2, and its peer stayed at 1. When all nodes restarted at a fresh root, all said `no_fresh_root` until the next block.

## Cause

The store's own header was never announced, and an applied block was only in memory.

## Fix

The base is announced if the network file vouches for it, and the newest submitted block is kept in the file `submitted`. Neither lets the node answer until a peer or a validator has shown a fresh header, which may be the same one: a peer sends a header back to a node that serves no roots. At first the node waited for a peer to hold its root. That left both waiting when the peer was several blocks behind, and had to heal from this very node. If damage has cost that block's write, it is applied again. See [where a store stands](../../where-a-store-stands.md).

## Cost

Each submitted block takes one more file write and two more syncs, and a joiner is sent some headers that it has. On a full disk the file is left out, and peers heal to the root.

## Test

`a_confirmed_block_is_passed_on_after_a_restart`, `a_restarted_node_answers_once_a_peer_has_sent_its_header_back_and_not_before`, `a_header_from_a_peer_that_serves_nothing_is_sent_back_to_it` and `a_confirmed_block_whose_write_is_lost_to_damage_is_applied_again` in `crates/sync/tests/traps/floor.rs`.
