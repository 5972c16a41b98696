# A power cut emptied a node that was restored by a plain copy

Fixed. Found by a tester of the operator's tools.

## How it showed

A backup was restored with `cp -a`, and the node confirmed three blocks. After a power cut, all copied files of the log but the last were empty.

## Cause

An opening synced only the last file. The others are durable only if a node wrote them. Every restore in our fault tests made durable files.

## Fix

An opening that may write syncs every file of the store. A start also syncs the files beside it, and each folder up to the mount point. A backup syncs the files that it links, for the same reason.

## Cost

One sync of each file at each opening. The first start after a copy waits until the copy is on the disk.

## Test

- `a_copy_that_nobody_has_synced_is_durable_once_it_has_been_opened`
- `a_backup_of_a_copy_that_nobody_has_synced_is_durable`
- `a_folder_that_may_have_been_copied_is_synced_when_it_is_locked`
- The store's fuzzer: `whenever_it_is_restored_by_a_plain_copy_every_held_root_reads_as_the_model_does`
