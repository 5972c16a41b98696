# `init` deleted the block log of a store that had lost its log

Fixed. Found by a tester of the operator's tools.

## How it showed

With all of the log and `mark` missing, `init` removed the block log and `vows`, and made a new store.

## Cause

`init` replaces a store that opens as an empty one. A store without its log does.

## Fix

A folder with `vows`, or with a store's other files and no log, is not empty.

## Cost

None.

## Test

`init_refuses_a_store_that_has_lost_its_log_and_keeps_what_is_left` in `crates/node/tests/cli/parity.rs`.
