# One flipped bit lost the handovers, and a full disk could not take one

Fixed.

## How it showed

After one bit of `validators.rlp` was flipped, a node no longer knew who had signed its own newest block. If it alone had the handover,
nobody did. On a full disk the file could not be written at all.

## Cause

There was one copy, and each save made a new file.

## Fix

The file has two halves, each a copy with its checksum and with room for eight to sixteen more headers. A save writes over one, syncs, and then
writes over the other, beginning with a damaged one. The file is replaced only to grow. Each run begins with a save, which mends a copy and makes the room.

A spare file that is deleted when room is needed would not do, since the store could take that room first.

## Cost

The format changed, and an older file is not read. A save syncs four times, and not twice. The file takes twice the room, and at least 16 KiB.
A file system that copies on write may still refuse a save when it is full; [a block then is not confirmed](../blocks/refused-though-applied.md).

## Test

In `testing/simulator/tests/supervisor.rs`: `no_flipped_bit_or_bad_sector_costs_a_handover_and_the_next_run_mends_it`,
`a_full_disk_takes_a_handover` and `a_power_cut_during_a_save_leaves_the_old_handovers_or_the_new…`.
