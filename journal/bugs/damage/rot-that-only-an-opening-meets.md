# Rot in `index`, or in garbage after the snapshot, was never found

Fixed.

## How it showed

One bit was flipped under a running node, in `index` or in a replaced delta of the last file. The node stayed `synced` and logged nothing. `backup`, `verify`, `export`, `db stats` and `block`
all failed until the next snapshot or restart.

## Cause

The scrub read only live pages and code. Every command opens the store, which reads the snapshot and all of the log after it. The scrub also began at the first page after each start,
so a node that was restarted more often than one pass takes never read its last pages or its code.

## Fix

Each pass ends by reading what an opening would (`scrub/rehearsal.rs`). A damaged mark is replaced at once. For the rest the writer starts a new file and a new snapshot, from the index in memory, with its next
steps or at a clean stop. The store is not closed, and the roots stay held. Each pass begins at a random place.

Until the scrub comes to such rot, commands still fail, as they do for rot in a page. They cannot pass over it: what cannot be read may have been a page of storage.

## Cost

A pass also reads the snapshot and the log since, and walks the index three times where it did once.

## Test

- `rot_that_only_an_opening_would_meet_is_found_and_put_right_while_the_roots_stay_held`
- `a_store_that_is_closed_right_after_such_rot_was_found_opens_without_a_repair`
- `scrubs_that_are_each_stopped_early_come_to_the_end_of_the_store_too`
- `the_scrub_has_a_snapshot_that_rots_replaced`
