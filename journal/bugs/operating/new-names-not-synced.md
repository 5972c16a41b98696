# A new key, data folder or backup could be lost in a power cut

Fixed.

## How it showed

Under strace, `key new` and `backup` never synced the folder that has the new name, and nothing synced folders that were made
above a data folder. No loss was shown on ext4, XFS or btrfs, but POSIX allows it.

## Cause

Syncing a file does not make its name durable, and `create_dir_all` syncs nothing.

## Fix

When a folder first becomes a data folder or a backup, every folder above it on the same device is synced, new or not: a
process that was killed may have just made them. `key new` syncs its folder, and removes a key that it could not write whole.
A backup's `validators.rlp` has a durable name before its store has.

## Cost

A few more syncs, once for each folder.

## Test

`every_folder_that_gets_a_new_name_is_synced` reads the calls from strace, which `make test` now installs when it runs as
root.
