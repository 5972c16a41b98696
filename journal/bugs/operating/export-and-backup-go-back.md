# After damage, `export` and `backup` gave an earlier state

Fixed. Found by a tester of the operator's tools.

## How it showed

A follower at block 19 lost its last file. Both commands gave block 2, and exited with 0.

## Cause

They asked only for confirmed blocks, and not for followed ones, nor for a chain that was given up.

## Fix

Both ask `Store::gone_back_from`.

## Cost

They fail until the node has its state back.

## Test

`a_follower_that_damage_has_set_back_is_neither_exported_nor_backed_up`
