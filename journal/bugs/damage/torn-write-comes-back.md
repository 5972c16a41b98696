# A flipped bit in a header brought back a torn write, and cost a sound root

Fixed.

## How it showed

On the simulated disk, a crash tore a block's write, and the store went on with another block. A bit was then flipped in the header of the new file. The repair left the store without a root.

## Cause

Only the header of a file said where the log had left the one before. Without it a repair replayed all of that file, with the pages of a write that was torn, or that a full disk had held back.

## Fix

Each commit has the digest of the one before. Without the header, the file ends at the commit that the next one follows.
The first write after a torn one is padded to 4 KiB, so that one sector cannot take both the header and that next commit.

## Cost

Up to 4 KiB after a crash that tore a write. A repair that meets such a header reads the files beside it once more.

## Test

`a_write_that_was_torn_or_held_back_does_not_come_back_when_the_next_header_rots` in `crates/store/tests/store/single_faults.rs`.
