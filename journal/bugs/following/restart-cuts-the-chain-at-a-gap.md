# A restart hid held roots, and denied confirmed blocks, from before a gap

Fixed. Testers of the record and of clients found it.

## How it showed

A follower skipped some roots, and was restarted. The roots before the gap then gave -32001, and blocks that it had confirmed gave -32020.

## Cause

Two walks over parent hashes used only the headers in memory.

## Fix

One walk uses those, the held roots and the block log. Where the base skips roots, the link from the new base to the old is saved beside the floor.

## Cost

Up to 1.1 kB more in each floor, and one more sync after a heal. A heal whose skipped headers were never heard of still leaves a gap.

## Test

`blocks_from_before_a_gap_are_read_and_confirmed_after_a_restart` in `crates/sync/tests/traps/links.rs`.
