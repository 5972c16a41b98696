# One node refused a block that another confirmed

Fixed. A reviewer of the design suspected it, and a tester reproduced it.

## How it showed

A block gave an account a code hash, and did not bring the code. A node that had joined late refused the block. A node that still had the code of a deleted account confirmed it.

## Cause

Only proposals checked the rule that a block brings its new code. A submission asked whether the store had the code.

## Fix

Proposals and submissions share one check, `account_without_code`, which looks only at the block and at its parent's accounts. Blocks from peers are not held to it, nor are blocks that a node had before damage: an earlier release may have confirmed them, and a node that refused them would be stranded.

## Cost

A submission looks up each changed account that has code and does not bring it, just after the plan has read that account's page. That was not timed. A node that lacks such an old block must get the block from a peer, and not by `submit`.

## Test

`a_block_that_does_not_bring_its_new_code_is_followed_and_never_confirmed` in `crates/store/tests/store/proposals.rs`.
