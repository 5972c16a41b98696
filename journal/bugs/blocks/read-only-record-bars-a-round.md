# A round could not be repeated once the key's folder was read-only

Fixed. A tester of fixes found it.

## How it showed

A key signed a block that was not submitted, and its folder was remounted read-only. `block` with the same changes then failed each time.

## Cause

`as_before` did not read a record that it could not write, and took a new date. The record still refused a second block.

## Fix

Any record is read first. The note in the node's folder serves only if none has the block.

## Test

`a_round_is_repeated_after_the_keys_folder_has_turned_read_only` in `crates/node/tests/cli/key_records.rs`.
