# A pinned state says that a transaction of an earlier block was not mined

Open.

## How it showed

A backup of an Ethereum chain that is pinned gives `null` for a transaction, and for its receipt, unless the pinned block lists it.

## Cause

It has one block and no root source. A transaction of an earlier block and one that a fork has just been sent are the same to it:
a hash that it has never seen.

## Fix

None is possible from what a backup holds. The only true answer for both is an error, and that was tried: anvil asks for the receipt of
its own new transaction and [fails on an error](ordinary-tools.md), so no transaction could be sent through a fork, which is what
`pin` is for. Telling the two apart takes an index of all the chain's transactions, which no peer of ours serves. The hashes in
the held blocks would cover only the last window.

## Cost

None.

## Test

`known_issue_a_pinned_state_denies_a_transaction_of_an_earlier_block` in `crates/node/tests/cli/source_faults.rs`, which is expected to fail.
