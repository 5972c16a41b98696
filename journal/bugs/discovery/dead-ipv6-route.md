# A node whose IPv6 route led nowhere could not query a bootnode that had both families

Fixed.

## How it showed

With `--listen [::]`, every request to such a bootnode went over IPv6, however many of them timed out.

## Cause

The `discv5` crate chose the address, and always chose IPv6.

## Fix

We choose it. IPv4 is tried first, as it is for a dial, and after each timeout the node is queried in its other family.

## Cost

A machine whose IPv4 route leads nowhere loses one timeout, of 3 s, on each node that has both.

## Test

`a_bootnode_that_does_not_answer_in_one_family_is_queried_in_the_other`.
