# A new node never voted while one of two bootnodes was dead

Fixed. Found by a tester of the votes, who attacked [the names of stores](../../a-witness-names-its-store.md).

## How it showed

An old node confirmed block after block on the live bootnode's answer. A new node followed ten of those blocks and could not vote, in 3 of 3 runs. Release 0.4.0 voted.

## Cause

A new store needs all its witnesses, or one that can vote. The live bootnode's only witness was the dead one.

## Fix

A block that was made after the store began comes after all that the node has forgotten, so it vouches for the store. A date alone would fail on a machine that starts with an old clock, and growth alone beside a stale replica that is a little ahead. So the node needs both: a witness has agreed with it, and it has then reached a later block that is dated after the store began.

## Cost

While no block is made, the new node still needs the operator's word. A wrong clock together with such a replica can vouch for a stale store.

## Test

`a_new_store_is_vouched_for_by_a_block_that_is_younger_and_came_after_a_witness_had_agreed`
