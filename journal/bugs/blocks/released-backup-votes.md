# `block` built on the backup of a released node

Fixed. A tester of the tools found it.

## How it showed

The backup from before an upgrade was restored, and `block --key` signed block 2 from it while the chain was at 4.

## Cause

A folder without `vote.larkspur-lock` counted as unknown only beside a `node.key`, which no backup has.

## Fix

It always counts as unknown. `backup` now passes that file on for a node without peers too.

## Cost

`block` refuses a bare copy of `state/` past block 0, until a node has run there.

## Test

`no_block_is_made_from_the_folder_of_a_released_version_until_this_one_has_run_there` in `crates/node/tests/cli/votes.rs`.
