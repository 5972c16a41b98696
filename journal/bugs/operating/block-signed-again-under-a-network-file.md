# With a network file, `block` signed a number again, and `export` went by an earlier block

Fixed.

## How it showed

Damage took a node back from its confirmed block 2 to block 1. `block` and `backup` [refuse such a node](commands-behind-a-lost-block.md). But:

1. Block 1 was a handover, and `block` had a current network file, as it does wherever a node's settings name one. It signed another block 2, which is an equivocation.
   It did not refuse a node [that was healing](../blocks/half-healed-node.md) either.
2. The network had been restarted from block 1, and block 2 was the first under the new file. With that file, `block` signed another.
3. `export` wrote the state of block 1 without a word. An export names no block, so a network that was loaded from it would have lacked block 2 unnoticed.

## Cause

`block` makes no checks just after a restart of the network, which gives up all later blocks. It took any file whose epoch begins after the node's block for that of a restart, and did not ask
which file the lost block was signed under. `export` never looked.

## Fix

Only a file with `restarted_from` counts as a restart, and it does not give up a block of its own epoch or of a later one. `export` refuses as `backup` does.
[`network restart --give-up`](restart-from-a-node-that-was-set-back.md) is the way out if nobody has the lost block.

At the very block of a restart, `block` still takes a node that was healing. The store does not say which chain that heal was of.

## Cost

Such a store cannot be exported until its node has the block again, or has gone on without it after a restart of the network.

## Test

`block_takes_no_handover_for_a_restart_and_signs_no_number_again_after_it`, `block_signs_the_first_number_after_a_restart_again_only_after_another_restart` and
`export_gives_no_earlier_state_when_damage_has_cost_a_confirmed_block` in `crates/node/tests/cli/standing.rs`.
