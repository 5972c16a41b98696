# Beside a running node, a command missed the last block if two copies of the mark had rotted

Fixed.

## How it showed

In simulator seed 32000005 rot struck three times, and never the log. Block 27 had been confirmed, and the store as `backup` and `block` open it was at 26, with no error.

## Cause

A command reads a store that is in use up to the mark, and believed a mark of which two copies were left. That is enough after a power cut, or one stretch of damage. But two flipped
bits can take just the two copies that the last sync wrote. The node's own opening was right, since it reads on past the mark.

## Fix

A command stops at the mark only if that is whole. Otherwise it reads to the end of the last file, as it did when fewer than two copies were left.

## Cost

None.

## Test

`a_command_beside_a_node_sees_the_last_block_whichever_two_copies_of_the_mark_have_rotted` in `crates/store/tests/store/marks.rs`.
