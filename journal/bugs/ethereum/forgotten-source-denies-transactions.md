# A node that was started without its root source denied every transaction

Fixed.

## How it showed

A node of an Ethereum chain was started without `--root-source`. It said `no_validators` and refused reads, but gave `null` for a transaction of its own block, and zero for the tip.

## Cause

Having no source was taken to mean a network of Larkspur's own, which has no transactions.

## Fix

Those answers are given only at a root that may be read, which shows what kind of chain it is.

## Cost

On a Larkspur network these three calls get error -32002 while the node is syncing, as reads do.

## Test

`a_node_that_is_started_without_its_source_neither_denies_a_transaction_nor_makes_up_a_tip` in `crates/node/tests/cli/source_faults/`.
