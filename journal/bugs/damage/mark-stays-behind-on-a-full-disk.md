# After an opening on a full disk, damage could pass for a torn write

Fixed.

## How it showed

The store's fuzzer failed once with "it holds None, and held Some(137)", and did not repeat that in 63 runs. With its flipped bits aimed at the last file of the log, it gave the same failure after about a hundred seeds.

A heal had made the store complete, and the disk filled before the next sync. An opening on the full disk held that root. Then a bit flipped, and the next opening had no root and reported no damage.
A block is lost in the same way if a kill comes between its sync and that of the mark.

## Cause

An opening relies on whole writes that it finds after the mark, and so makes a new mark. A full disk has no room for one, and the opening went on with the old.

## Fix

It writes over the old mark, as it already did before it cut the log.

[A disk that copies on write](mark-on-a-disk-that-copies.md) needed more.

## Cost

Two more syncs in an opening on a full disk. If the old mark cannot be written to, the opening fails until there is room for a new one.

## Test

`damage_to_a_block_that_an_opening_on_a_full_disk_has_served_is_no_torn_write` in `crates/store/tests/store/single_faults.rs`.
