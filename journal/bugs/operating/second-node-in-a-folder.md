# A second node started in the folder of one whose disk was full

Fixed.

## How it showed

The second took the store and the address file, hung, and ignored SIGTERM. The first said `disk_full` with 700 MB free until
the second was killed.

## Cause

The only lock was the store's, which goes whenever the store is closed.

## Fix

`run` locks the data folder for the life of the process. `init`, `backup` (its target) and `pin` take the same lock.

## Cost

None.

## Test

`a_node_whose_store_is_closed_for_lack_of_room_keeps_its_folder_to_itself`.
