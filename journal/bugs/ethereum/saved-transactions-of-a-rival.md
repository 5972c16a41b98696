# A pinned block was given with the transactions of its rival

Fixed.

## How it showed

A backup was made at a block that the chain then left. A node ran on that backup, and was stopped at a rival block with the same transactions. `pin` gave that block with the transactions
that had been saved, each of which named the abandoned block as its own.

## Cause

Saved transactions were taken for a block's if their hashes were those that it lists. A reorganisation often mines the same ones again.

## Fix

A saved transaction's `blockHash`, if the source gave one, must be the block's too. Otherwise the root source is asked, or the call gets an error.

## Cost

None.

## Test

`the_saved_transactions_of_a_block_are_not_given_for_its_rival_that_lists_the_same` in `crates/node/tests/cli/source_faults/`.
