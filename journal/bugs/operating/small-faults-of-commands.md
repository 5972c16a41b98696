# Five commands did not do what the documents say

Fixed.

## How it showed

`export` exited 0 when its reader died. Any command that had something to say exited 101 if standard error was full. `sign`
with two keys used one. A start on a port in use left a key and a store, and one on another network's store left a key.
SIGHUP stopped a node that had outlived its terminal.

## Cause

A broken pipe counted as success. `eprintln!` panics. A repeated flag replaces the earlier one. The port was bound last, and
the key made first. Every SIGHUP after the terminal had gone was taken for the terminal's.

## Fix

A cut export fails. Messages ignore a failure to write them. `sign` signs with every key. The port is tried before the folder
is made, and a key is made once the store is accepted. SIGHUP stops a node only if its log goes to its controlling terminal,
and that has closed within the last 2 s.

## Cost

`export | head` now ends with an error.

## Test

`an_export_whose_reader_has_gone_fails`, `a_standard_error_that_cannot_be_written_changes_no_exit_status`,
`sign_signs_with_every_key_that_it_is_given`, `a_port_in_use_is_named`,
`a_data_folder_of_another_network_is_refused_and_still_serves_its_own` and
`a_node_that_has_outlived_its_terminal_takes_sighup_for_a_reload`.
