# A retired key's block was confirmed on top of its heirs' chain

Fixed. A tester of validators found it.

## How it showed

After a handover at block 2, the old key signed a block 5 of its own epoch. The node applied and confirmed it, and refused the real one.

## Cause

Only the signatures were checked before the write. The handovers were compared afterwards, and that verdict was ignored.

## Fix

Before the write, a block's epoch must be that of its parent's child, and a copy of the history of validators must take its header.

## Cost

None.

## Test

`a_block_by_other_validators_than_its_parent_leaves_in_office_is_never_written` in `crates/sync/tests/traps/votes/`.
