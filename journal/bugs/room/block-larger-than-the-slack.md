# The folder passes its limit after a submitted block that is larger than the slack

Fixed.

## How it showed

In simulator seed 2000030014282 the slack is 141 kB. A validator hands in a block of 224 kB, and the folder then has 487 kB, where 432 kB are allowed.

## Cause

The newest submitted block is kept whole in the file `submitted`, beside the state that it gave, until the next replaces it. The store counts that file toward its limit, but here no cleaning
could have made room for it. A real node's slack is 128 MiB and its largest block 8 MiB, which always has room.

## Fix

The block cannot be left out, since no peer may have it. So one of more than a sixteenth of the slack is planned first. If its pages and its copy do not fit under the limit after cleaning,
it is refused for want of room before any of it is written.

## Cost

None for a real node, to which no block can be that large.

## Test

`a_submitted_block_that_is_too_large_for_the_slack_is_refused_before_it_is_written` in `crates/sync/tests/traps/all_or_nothing.rs`, and
`a_submitted_block_that_is_larger_than_the_slack_keeps_within_the_bound_on_disk` in `testing/simulator/src/tests/`.
