# An old torn write made the scrub open the root that is kept under a heal

Fixed. A tester of the core found it by reading.

## How it showed

In a long heal, each pass of the scrub opened a second store with a second index, and read all of it at full speed, if any earlier crash had torn a write.

## Cause

The scrub read each file of the kept root to its full size, and took the torn bytes for damage.

## Fix

It stops at the end that the next file's header names. If compaction has removed that next file, it still reads to the full size.

## Cost

One more header is read for each file.

## Test

`the_scrub_of_a_kept_root_does_not_open_that_root_for_the_torn_write_of_an_old_crash` in `crates/store/tests/store/device.rs`.
