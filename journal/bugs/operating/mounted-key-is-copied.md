# A mounted secret was copied to the data volume

Fixed. A tester of the tools found it.

## How it showed

A `node.key` that was mounted from the data folder's own file system got a copy, which outlasted the mount.

## Cause

A mount was told only by its device.

## Fix

The ids of the mounts are compared too.

## Cost

None.

## Test

`a_node_key_that_is_mounted_from_the_same_file_system_gets_no_copy` in `crates/node/tests/cli/key_records.rs`.
