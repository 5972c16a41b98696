# A reload took `finalized` back

Found by a tester of root sources, against real go-ethereum, while trying to break the checks of a source's answers.

## How it showed

After a new network file, `safe` and `finalized` went from 6 to 3 behind a late backend.

## Cause

The highest tags belonged to the node that a reload replaces.

## Fix

They were given to the HTTP server, as filters are. Since then they are [saved in the store](restart-takes-finalized-back.md).

## Test

`a_new_network_file_does_not_take_finalized_back`, which fails without the fix.
