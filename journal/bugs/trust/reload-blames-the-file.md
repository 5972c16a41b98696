# One failed read made a node give up a good network file

Fixed.

## How it showed

During a reload the key could not be read once. The node went back to its old file, and would not have tried the new one again by itself.

## Cause

Any failure under the new file was held against it if the old one then started. A passing fault of the machine does just that.

## Fix

The node goes back only for an error that another file could cure (`StartError::is_of_network_file`). After any other it tries the
new file again.

## Cost

None.

## Test

`one_failed_read_during_a_reload_is_not_held_against_the_new_file` in `crates/node/tests/cli/blocked.rs`.
