# A file from a node that had heard a handover, and not applied it, stranded the heir

Fixed.

## How it showed

A node that had the header of a handover, and not yet its block, wrote a file that named the new validators. [An heir could not join](heir-cannot-join.md) with that.

## Cause

The file named the old validators only if the node's newest root was the handover itself.

## Fix

It names them until the node has seen a header by the new ones.

## Cost

None.

## Test

`a_file_from_just_after_a_handover_names_its_signers_though_its_block_has_yet_to_be_applied` in `crates/chain/tests/validators/`.
