# One failed call to the root source cost every held root, or the pivot

Fixed.

## How it showed

The head moved by two blocks, and the source refused the one between once, or gave `null` as a lagging backend does. The node then
took all that it held for abandoned.

Besides, when the source moved to another chain, reads stayed stopped until a window of that chain's blocks had been fetched.

## Cause

The first failure ended the link. The chain id was asked for beside the blocks, but looked at after them.

## Fix

A missing parent is asked for again at the rate of the polls, for a root interval and at least once. Trying for ever was rejected: reads
are stopped meanwhile, and a source may never have the block. Reads go on as soon as the chain id shows another chain.

## Cost

A head whose parent the source really lacks is taken a root interval later, and nothing is read until then.

## Test

`a_parent_that_the_source_fails_to_give_once_is_asked_for_again` and `reads_do_not_wait_for_the_blocks_of_another_chain` in
`crates/node/tests/cli/source_faults/`.
