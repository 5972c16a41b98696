# The mark was counted as smaller than it is

Fixed.

## How it showed

In a test, the store reported 9 bytes fewer than its folder had, after a header that was shorter than the one before.

## Cause

The mark is written in place and never shortened, and was counted by its latest note.

## Fix

It is counted by the longest note since it was made. Each opening makes a new one.

## Cost

None.

## Test

`the_mark_counts_in_full_after_its_note_has_become_shorter` in `crates/store/tests/store/marks.rs`.
