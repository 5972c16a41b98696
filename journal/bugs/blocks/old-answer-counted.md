# After its store was reopened, a node took an old answer for a new one

Fixed. Found by a tester of the chain.

## How it showed

A node got an answer for block 4, and failed to write the block on a full disk. It was then cut off, and confirmed another block 4 without asking anybody.

## Cause

Answers were matched to submissions by a serial number. The answers outlasted an opening of the store, and the counter did not.

## Fix

An answer counts only if its request's id was issued after the submission's turn came. The ids and the answers are kept in one place.

## Cost

None.

## Test

`an_answer_from_before_the_store_was_opened_again_allows_no_vote` in `crates/sync/tests/traps/votes/`. The simulator's `joiner/votes.rs` checks the rule from the messages.
