# A block was made from the stopped node of a released version

Fixed. A tester of the tools found it.

## How it showed

A node of 0.2.0 was stopped for its upgrade, and its peer confirmed block 2. The new `block --key` ran before the new node did, and signed a second block 2.

## Cause

Released versions leave no vote lock, and a folder without one was taken for that of a node with nobody to ask.

## Fix

A folder that has a node's key and no lock is refused, unless it is at block 0.

## Cost

A lone node must be started once after its upgrade, before `block`. A backup from before that start still counts as having nobody to ask.

## Test

`no_block_is_made_from_the_folder_of_a_released_version_until_this_one_has_run_there` in `crates/node/tests/cli/votes.rs`.
