# A mending that met more damage did not say what it had dropped

Fixed. Found by a developer, who asked why the reproducer of [another bug](synced-without-storage.md) could no longer stage its case.

## How it showed

A node lost a page of accounts and a page of slots, and fetched both again. Its log named only the second. The reproducer looks for both.

## Cause

A mending ends by trying the saved blocks, which read the second page. That made it fail, and its report went with it.

## Fix

The error has that report, and the node logs why it needs a full repair. The reproducer runs again as it was written.

## Cost

None.

## Test

`a_mending_that_meets_more_damage_says_what_it_has_dropped` in `crates/store/tests/store/lost_code.rs`.
