# A key got two records, and signed a number twice

Fixed. A tester of the tools found it.

## How it showed

A key in a read-only folder signed with `--record`. Later the folder was writable and the flag was left out, and the key signed block 1 again.

## Cause

A record that could not be written was taken to be dead for good.

## Fix

`--record` is refused while any record lies beside the key.

## Cost

An operator with such a pair must delete the record beside the key.

## Test

`a_key_in_a_read_only_folder_signs_only_with_a_record_that_can_be_written` in `crates/node/tests/cli/key_records.rs`.
