# A full disk kept a key from signing its number again

Overturned: [the store no longer lists blocks](last-number-signed-again.md#one-rule-instead).

Fixed. A tester of the tools found it. No release has it.

## How it showed

One turn of `block --key | submit` failed on a full disk. After a restart with room, every `block --key` said that the store had no record of that block.

## Cause

The key's record had the block, and `made.json` could not be written. That is just what an old copy looks like.

## Fix

The key's record then names the store's path, and that folder may sign the number again. Two commands now also take turns at `made.json`, where one could drop the other's entry.

Not chosen: room that is set aside for the list. It helps neither on a file system that copies on write, nor in a folder that is mounted for reading.

## Cost

For a block that was not listed, the key's record does not notice an older copy that is restored to the same path.

## Test

`a_block_that_its_store_could_not_list_is_signed_again_from_that_folder_alone` in `crates/node/tests/cli/votes.rs`. The lock has none.
