# The root that is kept under a large heal was not scrubbed

Fixed. Found by a review, and shown by a tester of validators.

## How it showed

A page rotted that only the kept root needed. `verify` failed, and the node noticed nothing.

## Cause

The scrub goes by the index, which no longer names those pages.

## Fix

Each pass begins by reading that root's files whole, by their checksums. If one fails, the root is opened for reading and checked. Damage to it takes a repair.
Opening it for every pass would have kept a second index in memory for days.

## Cost

A pass takes up to twice as long during such a heal. After a bad checksum, a second index is in memory for one check in each pass, also if only garbage has rotted.

## Test

`the_scrub_covers_a_root_that_is_kept_under_a_heal`
