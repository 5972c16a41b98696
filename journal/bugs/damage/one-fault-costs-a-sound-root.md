# One fault cost a root whose pages were all sound

Fixed.

## How it showed

Both were shown on the simulated disk. After the repair the store held no root, and only a peer could have healed it.

- A store was stopped in a heal over a complete root. Then it lost `mark`, or a last file that had only its header, or one bit of that header. An unreadable `mark` after a torn write did the same.
- One bit was flipped in a clear record after the snapshot. Of all the records in four stores that no read needs, only these cost the root: 44 of 179 did.

## Cause

- A repair takes a heal back, unless the write that made it final may be among what cannot be read. It took any damage after the last commit for that.
- Without its clear record, a replay brings the deleted pages back.

## Fix

- Only synced writes that are gone or cannot be read count.
- Each clear record is written twice.

Damage to [the last commit](last-commit-costs-the-root.md) was mended later. A bad sector can take both copies of a clear record.

## Cost

The log grows by one more small record for each clear. The format stays as it is.

## Test

- `the_loss_of_the_mark_or_of_a_header_does_not_cost_the_root_under_a_heal`
- `a_heal_is_not_taken_back_if_a_later_write_is_lost`
- `a_flipped_bit_in_a_record_that_cleared_pages_does_not_cost_the_root`
