# `network current --to` dropped the file's mode and owner

Fixed. A tester of the tools found it.

## How it showed

The new file belonged to whoever ran the command, with that user's umask. So a node that runs as another user could lose access to it.

## Cause

The file is replaced by a new one.

## Fix

The draft gets the old file's owner, group and mode first. That holds for `network restart` and the record beside a key too. A user who may not give files away is warned.

## Cost

None.

## Test

`a_network_file_that_is_replaced_keeps_its_mode_and_owner` in `crates/node/tests/cli/restarts.rs`.
