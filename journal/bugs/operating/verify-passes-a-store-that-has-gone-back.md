# `verify` passed a store that damage had set back

Fixed. Found by a tester of the operator's tools.

## How it showed

A repair had taken a store from block 12 back to block 1. `verify` exited with 0.

## Cause

It rehashed the root that it found, and did not look at the floor as `backup` and `block` do.

## Fix

It makes their check after its own, and so says that the earlier state is sound and that a later one is missing.

## Cost

None.

## Test

`no_command_goes_by_an_earlier_block_when_damage_has_cost_a_confirmed_one`
