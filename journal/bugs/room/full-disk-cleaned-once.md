# A full disk was cleaned only once

Fixed.

## How it showed

It was found by reading, and then shown on the simulated disk. A node waited for room for ever, with enough garbage in its own files:

- if a backup had shared those files when the disk filled, and was deleted afterwards;
- if the store was damaged, since it then could not be cleaned, and was repaired only once there was room.

The draft of an unfinished snapshot also kept its room.

## Cause

The supervisor cleaned once after each failure, and ignored how that went. Only the next snapshot removed `index.draft`.

## Fix

While it waits, the node cleans every half minute. If that meets damage, it repairs the store in the room of the reserve, and cleans again. Every opening that may write removes `index.draft`.

## Cost

A node that waits for room opens its store every half minute.

## Test

- `files_that_become_its_own_while_a_node_waits_for_room_are_cleaned`
- `damage_does_not_keep_a_full_disk_from_being_cleaned`
- `an_opening_removes_the_draft_of_a_snapshot_that_was_never_finished`
