# Rot in the block log and the undo log lay unseen

Fixed. Known from a review of the scrub.

## How it showed

A bad sector in either log showed only when a repair needed that block, or a start that root.

## Cause

The scrub read only what the index names, and what an opening replays.

## Fix

Each pass ends by scanning both logs on the device. Records that the page cache still has are written back. A file that has lost others is named in a warning, once.
A lost record that no sound one follows looks like a torn write, and is not reported. The pages that only a root under a large heal needs were already read (`scrub/kept_base.rs`).

## Cost

A pass is longer by the size of those logs, at its megabyte a second.

## Test

`a_scrub_writes_back_or_reports_a_bad_sector_of_the_block_log_or_the_undo_log` in `crates/store/tests/store/device.rs`.
