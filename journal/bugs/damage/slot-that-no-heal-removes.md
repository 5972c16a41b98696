# After a repair, a stray slot kept a store from ever being complete

Fixed.

## How it showed

In a longer sweep of forgeries, one bit of a page was changed under a valid checksum, as bad memory could. The audit failed, rightly. The repair dropped nothing, and the heal after it left one debt open for good.

## Cause

The forgery left an inline slot beside an account that names no storage. Inline slots are not part of their page's hash, so the repair kept the page and opened a debt.
But a write does not look at the slots or the debt of an account that names nothing and named nothing.

## Fix

A page with such an account is malformed. A repair drops it, or its delta, and the heal fetches those accounts again.

## Cost

An audit or a repair reads the storage root of each account that has inline slots once more. It was not measured.

## Test

`an_audit_passes_no_forged_page_or_code_and_a_repair_mends_what_it_finds` in `crates/store/tests/store/forgeries.rs`, which now has that seed.
