# A pinned state said that a transaction of an earlier block was not mined

Fixed. The flag `--for-fork` [has since gone](fork-was-told-untruths.md).

## How it showed

A backup of an Ethereum chain that was pinned gave `null` for a transaction, and for its receipt, unless the pinned block listed it.

## Cause

It has one block and no root source. A transaction of an earlier block and one that a fork has just been sent are the same to it:
a hash that it has never seen.

## Fix

The only true answer for both is an error, and that is now given. But anvil asks for the receipt of its own new transaction and
[fails on an error](../../ordinary-tools.md). Telling the two apart takes an index of all the chain's transactions, which no peer of ours serves.
So the operator says which kind of client it has: with `pin --for-fork` the answer is `null`, as before, and the error names that flag.

## Cost

To send transactions through anvil's fork of a pinned Ethereum block takes that flag. Under it a transaction of an earlier block is still denied.

## Test

`a_pinned_state_does_not_deny_a_transaction_of_an_earlier_block` in `crates/node/tests/cli/source_faults/`. The test that forks a pinned backup now passes the flag.
