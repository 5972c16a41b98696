# One bad sector brought a deleted page back, and cost a sound root

Fixed.

## How it showed

On the simulated disk, a block emptied a page and later blocks replaced all else that it had written. One unreadable sector, which held no live record, left the repaired store without a root.

## Cause

The two copies of a clear record lay side by side.

## Fix

A write begins with the copies of its clear records. If the first of the originals would lie less than 4 KiB after them, a padding record fills the gap.

## Cost

Format 10: a new kind of record. A write that clears a page takes up to 4 KiB more, which is garbage at once.

## Test

`a_bad_sector_under_the_record_that_cleared_a_page_does_not_bring_the_page_back`, which fails without the fix, and `no_bad_sector_costs_a_root_whose_pages_are_sound`, in `crates/store/tests/store/sectors.rs`.
