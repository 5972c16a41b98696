# A first sector with another file's header cost the state

Fixed. Found by a tester of the store.

## How it showed

The first sector of one file of the log got that of another. The node lost its root, and the scrub then replaced the sound parity. An earlier store's header in the newest file would have given the store that salt.

## Cause

Only a header that failed its checksum was mended. A sound header of another file made the file's own parity look foreign.

## Fix

A header that does not fit its file's number or the store's salt is a bad sector. The salt is the one that most headers have. A set-back store replaces no parity.

That was not enough, as the next tester showed. An earlier mark's header fits the next file of the log, and the block log's first sector passes every check in the log's first file.
So parity is also asked unless a record of the state follows the header. Only an earlier `index` still passes for `index`, which costs a repair and not the root.

## Cost

One more small read for each header, and a look at the parity of a file that has only its header.

## Test

`a_first_sector_that_is_another_files_or_an_earlier_stores_is_mended` and `a_first_sector_that_is_that_of_a_side_log_or_of_an_earlier_mark_is_mended` in `crates/store/tests/store/parity.rs`.
