# With a damaged mark, damage to the log passed for a torn write, and no backup could be made

Fixed.

## How it showed

- A power cut tore the mark, or it rotted, and a record of the last file was damaged. The store opened at the commit before that record, and dropped all later blocks as "an unfinished write".
  If the mark was missing, the repair did the same.
- A running node whose mark was damaged could not be backed up, nor read by any command. On a full disk it could not replace the mark.

## Cause

The mark was one header, written in place, so a power cut could destroy it and an opening had to forgive that. Without it, the log ended at the first bad byte.
A command that reads a running node's store took the end of the log from the mark alone.

## Fix

- The mark has four copies. Each sync writes two, and the next the other two. What a power cut leaves covers every sync that has returned, and so does what one flipped bit leaves.
- With fewer than two copies, every bad byte is damage. The repair goes on to the last commit that it can read, so damage costs its own records and no later block.
- A command then takes the end of the last file for the mark. The scrub replaces a damaged mark.

If the whole mark is lost and so are the last files of the log, or whole writes at its end, nothing on the disk shows that. The node then logs that this may have happened.
The block log has since become a second witness. If that is lost too, the store can do no more: its files are, byte for byte, those of a store that stopped earlier and lost only its mark and its block log, and that one must open. Only a peer can tell them apart.

## Cost

The format changes. A sync makes two small writes to the mark where it made one, and the same two calls to the device. A device that tears a whole sector can destroy all four copies. If the log has a torn write as well, that start takes a repair.

## Test

- `damage_to_the_mark_and_to_the_last_file_is_reported_and_costs_no_later_block`
- `a_mark_that_a_power_cut_has_torn_still_vouches_for_every_block_that_was_confirmed`
- `a_store_in_use_is_backed_up_while_its_mark_is_damaged_and_its_disk_is_full`
- `a_mark_that_is_damaged_while_the_store_is_open_is_replaced`
- The simulator has lost its two excuses for a damaged mark. Damage to the mark or the snapshot alone no longer lets a node go back there.
