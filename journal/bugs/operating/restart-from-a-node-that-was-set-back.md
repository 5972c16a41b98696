# `network restart` gave up confirmed blocks that only the chosen node had lost

Fixed. Found by the outside check, in `follower-healed`, `follower-blocks` and `damaged-blocks`.

## How it showed

A node at block 8 lost the end of its log, and its repair went back to block 7. `block` and `backup` refused that folder. `network restart` wrote a file that goes on from block 7, and exited with 0.
Under that file every other node would have given up block 8, which they still had.

## Cause

The command did not ask `Store::gone_back_from`. That was [on purpose](block-signed-again-under-a-network-file.md): it is the way out when nobody has the lost block.
But only a person can know that, and the command did not say that this node had been further. Most such damage used to leave no root at all, so the command failed.
[Going back to the last whole state](../../one-recovery.md) made the case common.

## Fix

It refuses such a folder, and names the lost block. `--give-up N` goes on. It must name that block, so that a flag which is left in a script gives up no later one.

## Cost

One more flag in a restart from a damaged node.

## Test

Those stories, unchanged, and `block_signs_no_number_again_on_a_follower_that_damage_has_set_back`.
