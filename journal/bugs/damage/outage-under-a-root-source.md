# An outage of the disk cost the root under a root source

Fixed. Known from a review, and shown by a tester on a real node.

## How it showed

128 KiB were unreadable for 15 s. The node dropped 38 sound pages, and with no peer it never got them back.

## Cause

A store noted what it had dropped only if its header was signed. It also compared one count for a whole file, so garbage that went bad could hide a sector that came back.

## Fix

Every store notes a drop. Beside each file's count it watches up to 16 of the stretches that failed.
A follower on a full disk still gives up its root to make room, as it may for any heal.

## Cost

A set-back store under a root source keeps its old files until it has a root again, or the disk is short.

## Test

`a_root_that_a_root_source_has_named_comes_back_with_any_sector_that_has_been_dropped` and `the_root_comes_back_with_a_sector_though_more_garbage_in_its_file_has_gone_bad_since` in `crates/store/tests/store/returning_sectors.rs`.
