# A read error between two failed writes cost both copies of the validators

Fixed.

## How it showed

In simulator seed 2000070114508 a node lost power while its disk was full. It had been synced a second before, and started again with `trust_expired`. It had only its network file, which was older than the trust period.

## Cause

`validators.rlp` has [two copies](validators-damaged.md). A save wrote the first one first if the second could be read, and otherwise the second. Writes that failed halfway had torn the first.
Then a read of the second failed for a moment. That was taken to mean that the first was the sound one, so the next failed write tore the second.

## Fix

After an error of the device in one copy, that is written only if the other has been read and is sound. Otherwise the file is replaced as a whole, or the save fails and is tried again.
The order has [changed since](older-copy-of-the-validators.md).

## Cost

One more read after such an error. With a bad sector in the first copy and a torn second, a save needs room for a new file.

## Test

`a_read_error_between_two_writes_that_fail_does_not_cost_both_copies_of_the_handovers` in `testing/simulator/tests/supervisor.rs`.
