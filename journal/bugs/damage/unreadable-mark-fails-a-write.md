# An unreadable mark stopped a running node's reads

Fixed. Found by a tester who checked the promises under faults.

## How it showed

The sector of `mark` went bad while it was not in the file cache. At the next block the node said `disk_failed`, and refused reads for two seconds.

## Cause

A sync writes a few bytes of the mark in place, so the kernel has to read that sector first. The write failed, and any failed write closes the store.

## Fix

If that write fails and the mark cannot be read, the sync makes a new mark, as an opening does. The log has been synced by then, so nothing else is in doubt.

Writing the whole sector would need no read, but a power cut could then tear all four copies.

## Cost

None.

## Test

`a_write_that_fails_on_an_unreadable_mark_replaces_that` in `crates/store/tests/store/outages.rs`.
