# The block of a receipt was denied

Found by a tester of root sources, against real go-ethereum, in plain use.

## How it showed

A receipt can be up to a poll ahead of the node. `eth_getBlockByHash` of its block was then `null`.

## Cause

A block that was fetched by hash was denied if it was above the node's newest.

## Fix

A running node gives it, and its logs, if it descends from our chain. A pinned state does not.

## Test

`the_block_of_a_receipt_is_not_denied_before_the_node_has_heard_of_it`, which fails without the fix.
