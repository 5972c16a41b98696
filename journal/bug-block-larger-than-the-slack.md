# The folder passes its limit after a submitted block that is larger than the slack

Open.

## How it showed

In simulator seed 2000030014282 the slack is 141 kB. A validator hands in a block of 224 kB, and the folder then has 487 kB, where 432 kB are allowed.

## Cause

The newest submitted block is kept whole in the file `submitted`, beside the state that it gave, until the next replaces it. The store counts that file toward its limit, but here no cleaning
could have made room for it. A real node's slack is 128 MiB and its largest block 8 MiB, and it has not been seen at those sizes.

## Fix

[Counting it](bug-saved-blocks-pass-the-bound.md) was not enough, as it is larger than all the slack. The block cannot be left out, since no peer may have it.

## Cost

None.

## Test

`known_issue_a_submitted_block_that_is_larger_than_the_slack_keeps_within_the_bound_on_disk` in `testing/simulator/src/tests.rs`.
