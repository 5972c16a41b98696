# A backup could link the files of another store

Fixed.

## How it showed

A stopped store was opened for a backup. Its folder was then moved aside, and a new store made there. The copy was damaged, so that the
backup of a sound store would not verify.

## Cause

Files of the log are linked by name. A command holds no lock, so by then the name may be another file's.

## Fix

The header of each new link is compared with that of the file that is open. If they differ, the link is removed and the open file is copied.

## Cost

Two small reads for each file.

## Test

`a_clone_takes_no_file_of_a_store_that_has_replaced_the_one_that_was_opened` in `crates/store/tests/store/folder.rs`.
