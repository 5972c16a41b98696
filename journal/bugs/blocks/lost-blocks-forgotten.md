# A node that had lost several confirmed blocks forgot the last when it was given the first again

Fixed. The fix below has since been replaced, in part or whole, by [the block log](../../block-log.md), which has all saved blocks.

## How it showed

It was found by reading. A node confirmed blocks 1 to 3, and damage took its store back to block 0. The file `submitted` showed that, and the node asked for block 1.
Once that was submitted again, nothing showed the loss: `block` would have had number 2 signed twice, and after a restart the node would read at block 1. Its copy of block 3, which may have been the only one, was gone too.

## Cause

Every submitted block that was applied took the place of the saved one. That assumed that a block after the base is the newest, which [is not so after damage](../operating/commands-behind-a-lost-block.md).

## Fix

A block that is before the newest confirmed one is applied, and leaves that file alone. The engine decides this and not the store, since a saved block that the network file does not vouch for must still make way.

## Cost

None.

## Test

`the_last_of_several_lost_blocks_is_not_forgotten_when_the_first_is_submitted_again` in `crates/sync/tests/traps/losses.rs`.
