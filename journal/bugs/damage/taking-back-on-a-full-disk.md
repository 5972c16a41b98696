# Taking writes back on a full disk damaged the store

Fixed.

## How it showed

The store's fuzzer, once it had trials, met "00000021.log is missing" in a store that nothing had harmed. That costs a repair, and a repair
that meets such damage makes a heal final.

## Cause

With no room for a new mark, the files were removed first. A crash then, or a disk that was still full, left the mark naming a file that was gone.

## Fix

The old mark is written over before any file goes. On a file system that needs room even for that, the order is as before.

## Cost

None.

## Test

`pieces_are_taken_back_without_a_repair_on_a_disk_that_stays_full_whenever_it_crashes` in `crates/store/tests/store/rollbacks.rs`, and
`whatever_is_tried_and_taken_back_every_held_root_reads_as_the_model_does` in the fuzzer.
