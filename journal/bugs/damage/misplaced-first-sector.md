# A first sector with another file's header cost the state

Fixed. Found by a tester of the store.

## How it showed

The first sector of one file of the log got that of another. The node lost its root, and the scrub then replaced the sound parity. An earlier store's header in the newest file would have given the store that salt.

## Cause

Only a header that failed its checksum was mended. A sound header of another file made the file's own parity look foreign.

## Fix

A header that does not fit its file's number or the store's salt is a bad sector. The salt is the one that most headers have. A set-back store replaces no parity.
Any header of the store fits `index`, so such a sector there costs a repair, and not the root.

## Cost

None.

## Test

`a_first_sector_that_is_another_files_or_an_earlier_stores_is_mended` in `crates/store/tests/store/parity.rs`.
