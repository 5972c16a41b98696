# The store's fuzzer once opened without the root that it had held

Fixed.

## How it showed

Seed 1471 of the fuzzer with trials failed once with "it holds None, and held Some(137)", and passed 63 reruns. Its reader and its backups run on threads of their own, so its faults do not always strike the same call.

## Cause

At `8da6814` that seed was run some 350 times, with the failing call and the disk's room moved at random. It failed once in the same way. A write had filled the disk after its commit, so the mark stayed behind. The next opening held the root that
the write had completed, and had no room for a new mark. A bit of that write then flipped, and it passed for a torn write. The store had healed back to its own base, so base and tip stayed where they were.

## Fix

It is [the mark that stayed behind on a full disk](mark-stays-behind-on-a-full-disk.md), which was found by other means and fixed half an hour later.

## Cost

None.

## Test

`damage_to_a_block_that_an_opening_on_a_full_disk_has_served_is_no_torn_write` in `crates/store/tests/store/single_faults.rs`.
