# A command could not mend a file whose name had gone

Fixed. Found by testers of the operator's tools and of the record.

## How it showed

With one bad sector, `backup --to -` said that the store was damaged, and that stopped `block`. `verify` failed in the same way if the running node had compacted the file, and wrongly counted such files as without parity.

## Cause

A command held its files open, and opened their parity by name. A stream removes its draft at once, and a node removes a file's parity with the file.

## Fix

A command opens each file together with its parity. A stream is read through the mending read.

## Cost

A command has about twice as many files open.

## Test

`a_command_mends_a_bad_sector_in_a_file_that_the_node_has_removed_since` and `a_detached_clone_with_any_bad_sector_is_checked_and_read_out_after_its_folder_is_gone` in `crates/store/tests/store/parity.rs`.
