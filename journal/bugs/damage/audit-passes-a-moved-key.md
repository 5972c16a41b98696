# An audit passed a page in which the start of a key was wrong

Fixed.

## How it showed

In a longer sweep of forgeries, one bit of a page was changed under a valid checksum, as bad memory could. The audit passed, and a slot was read under another key.

## Cause

The bit was in the spare half of the last byte of a subtree's path. The audit's decoder ignores that half. The faster one that reads use takes the start of the first key from the whole byte.

## Fix

A path whose spare half is not as it would be written is malformed. Our first guess, that nothing compared keys with their subtree's path, was wrong: that is checked.

## Cost

One short comparison for each path that is decoded. It was not measured.

## Test

`an_audit_passes_no_forged_page_or_code_and_a_repair_mends_what_it_finds` in `crates/store/tests/store/forgeries.rs`, which now has that seed.
