# A key signed past its own handover, and then a rival of it

Fixed. A reviewer of the design suspected it, and a tester reproduced it.

## How it showed

A key signed a handover at block 3, then block 4 of the old epoch with no flag, and then with `--sign-below` a plain block 3. Either header halts a node.

## Cause

The record allowed any higher number before it looked at handovers, and then looked only at the last hash.

## Fix

The test for handovers comes first. The same mistake had a second form: after `--sign-below`, a key could sign a handover in the place of a block that it had given up. The record now keeps the number that the key went back from.

## Cost

A key whose handover found no quorum signs nothing until another set is in office or the network is restarted. Release 0.4.0 calls a record damaged while it has that new field.

## Test

`a_key_signs_nothing_after_its_own_handover_in_the_epoch_that_this_ends` and the two tests after it in `crates/validator/tests/record.rs`.
