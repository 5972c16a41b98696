# A block was "refused" although it was applied and passed on

Fixed.

## How it showed

On a full disk a handover, and the block after it, each got "refused: its validators cannot be saved". The node and its peer read
from both. A slow disk and a stop gave "refused" too, for blocks that could still be applied.

## Cause

The validators were saved after the block was applied, and every failure of the call had one code and one word.

## Fix

The record of validators [has room kept for it](../trust/validators-damaged.md), so a full disk takes a handover. Earlier handovers are saved before a block is applied,
and a handover before it is confirmed. Where the outcome is open (a save that fails, a slow disk, a full queue, a stop) the error is
-32020, "not confirmed yet", and asks for the same block again. `larkspur submit` says the same when it gets no answer.

## Cost

`larkspur_submitBlock` has one more error code. A node that cannot save a handover takes no further block from a validator until it can.

## Test

`a_handover_that_cannot_be_saved_is_not_called_refused_and_no_block_is_applied_after_it` and
`submit_says_that_the_outcome_is_unknown_if_the_node_hangs_up`, in `crates/node/tests/cli/trust.rs`.
