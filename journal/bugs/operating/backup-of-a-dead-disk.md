# A backup took a dead disk for bad sectors, and copied zeros for hours

Fixed.

## How it showed

A running node's disk began to fail every read while `backup` copied to another disk. The command waited 1.2 s for each MiB and wrote zeros: 91 s for 63 MB, which would be 34 hours for 100 GiB.
It then removed the copy, and said that the store was damaged.

## Cause

A read that keeps failing counts as a bad sector only if the device can read something else, and the first thing tried is the mark. But whoever reads a store that is in use has the mark as a copy in memory.

## Fix

That copy no longer counts as a read of the device, and the last file's cache is dropped before it does (`crates/store/src/files/frozen.rs`). The same case now ends after 1.2 s, with "the disk fails reads again and again".

## Cost

If the first sector of the snapshot and of every file of the log is bad, a command that reads a running node's store blames the disk, and not the store.

To ask the device, the command drops files from the page cache until one can be read: the snapshot or the first file of the log if a sector is bad, and all of them if the disk is dead.
So two backups of a running node fail that the cache used to save, and leave no copy. In one, the disk is dead and only garbage is not cached. In the other, a sector of garbage is bad, and so is one of the cached snapshot.

## Test

`a_backup_of_a_store_in_use_does_not_take_a_disk_that_reads_nothing_for_bad_sectors` in `crates/store/tests/store/mending.rs`.
