# Under a current network file, saved blocks were never applied again

Fixed. Two testers found it.

## How it showed

A node confirmed a handover and a block, got the file of `network current`, and lost the end of its log. It stayed below both, though its block log had them. A clock that was a month ahead at the start did the same.

## Cause

Each saved block was verified against the validators who were trusted at that moment.

## Fix

A saved block counts if parent hashes lead to it from a floor that the network file vouches for.

## Cost

None.

## Test

`saved_blocks_that_lead_to_the_floor_are_applied_even_if_their_signers_are_no_longer_trusted` in `crates/sync/tests/traps/links.rs`.
