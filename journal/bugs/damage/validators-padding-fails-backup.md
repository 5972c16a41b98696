# A bad sector in the padding of `validators.rlp` failed `backup`

Fixed. A tester of disk faults found it.

## How it showed

The node ran on, and every backup failed with an I/O error.

## Cause

`backup` read the whole file, though it has two copies and is mostly padding.

## Fix

It reads one sound copy, as the node does, and writes the file anew. A read that fails is made again past the cache, so that a neighbour's bad sector costs nothing.

## Cost

None.

## Test

`a_backup_takes_nothing_from_the_file_of_validators_but_one_sound_copy` in `crates/node/tests/cli/damage.rs`. It flips bits; no test has a device fail that sector.
