# A failed save could bring back an older copy of the validators

Fixed.

## How it showed

In a test. A node was killed between the [two copies](validators-damaged.md) of `validators.rlp`. The next run read the new handover and relied on it. Its own save failed halfway, and the run after that lacked the handover.

## Cause

A read takes the first copy if that is sound, and a save began with that one too. It thus tore the only copy that had what the run had read.

## Fix

A save writes last the copy that a read would take. After an error of the device in the first, it goes on only if the second is sound.

## Cost

None.

## Test

`a_save_that_fails_does_not_cost_a_handover_that_the_run_has_read` in `testing/simulator/tests/supervisor.rs`.
