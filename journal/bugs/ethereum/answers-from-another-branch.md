# The fees and blocks of another branch were given as those of the node's own

Fixed.

## How it showed

1. After its source had left the pinned block in a reorganisation, `pin --root-source` gave the fees of the other block of that number, and that block's ancestors. A source that had not reached the pinned block denied its transactions.
2. Between a reorganisation and its next poll, a node gave the other block's fees for a block that was named by its hash. `backup` saved them for good.
3. With `--root-source`, `pin` did not use the fees and transactions that the backup had saved, so they failed while the source was down.

## Cause

A source takes blocks for `eth_feeHistory` by number, and only its chain id was checked.

## Fix

After such an answer the source is asked which block it has at that number. If that is not ours, the call gets an error. `pin` does so for all that it passes on, and uses what was saved first.

## Cost

One more call to the source for each `eth_feeHistory` of a node, and for each call that `pin` passes on. A backup of a block that the chain has left gets no answers from a source.

## Test

`a_pinned_state_passes_on_nothing_from_a_source_that_has_left_its_block_or_not_reached_it`, `the_fees_of_another_branch_are_neither_given_nor_saved_as_those_of_a_block` and
`a_pinned_state_gives_what_it_has_saved_while_its_source_is_down` in `crates/node/tests/cli/source_faults/`.
