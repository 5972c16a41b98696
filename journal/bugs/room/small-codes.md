# A state of small codes did not fit the advised disk

Fixed.

## How it showed

Three million accounts, each with its own code of 45 bytes, have a flat size of 342 MB. A joiner on the advised 782 MB said `disk_full` for good. With half as many, the folder
stayed at 455 MiB, against a limit of 373.

## Cause

Each code had its hash in its record, in the snapshot and in the next snapshot, and over 100 bytes of the reserve. The limit allows half of the code and its account.

## Fix

A code of under 512 bytes is stored without its hash. The snapshot has only its place, in about two bytes, and an opening reads and hashes it. So does every other read.

The snapshot may list a record that has since been moved, dropped or mended away, so one that cannot be read is not yet a loss. Each commit has a digest of all code, which
shows after the replay whether any is missing. The joiner above now joins, in 97 s on three cores that it shares with its server, and in a folder of 533 MB, and the smaller state takes 207 MiB.

- *A smaller reserve, and no hash in the record.* By calculation that fits these two states, but only thanks to the fixed 128 MiB, and not larger ones. Not built.
- *Short hashes as keys.* Twelve bytes in the record, two snapshots and the reserve are still too many. Not built.
- *Packing codes into one record.* It would save the 17 bytes of the frame too, but damage would cost many codes, and cleaning would need a second way. Not built.

## Cost

The format changes. An opening reads every small code, which was not timed on a cold disk. If it is the first to meet a rotten one, that takes a repair, where mending would have done.
The repair then names the place and not the hash.

## Test

`a_state_of_small_codes_stays_within_its_size_limit` and `an_opening_misses_no_small_code_that_has_rotted_and_a_repair_loses_only_that_one` in `crates/store/tests/store/codes.rs`.
The audit's test of a forged code now uses a large one, since a forged small one fails the opening, which has a test beside it.

The first case allows 120 s for the join, and at `f1696a1c` it took 184 s on a busy machine, where `f90de9f` took 92 and 118. The disk is not the cause: the server [read its requests slowly](../connections/small-codes-pass-for-a-flood.md).
Since that was fixed it takes 54 s, and ends in a folder of 535 MB. The old code still says `disk_full`.
