# One bad sector cost its neighbours too

Fixed.

## How it showed

A store lay on ext4, on a device with one sector that failed every read. Of 24 such sectors, 12 held only garbage, and `verify` passed. Yet for 5 of those a `backup` to another disk ended with a checksum error, and left no copy.
An opening or a repair reads in the same way, and could have dropped sound records. That was seen only on the simulated disk.

## Cause

The kernel fills its page cache in units of many sectors, and one bad sector fails a whole unit. So even a read of one good sector could fail, and the copy had zeros in its place.

## Fix

A read that fails with `EIO` is made once more past the cache, for just the sectors that it needs (`read_either_way` in `crates/store/src/files/retry.rs`). All 12 backups then succeed, and their copies verify.

It also helps on a device that fails 60 to 97% of all reads at random, for up to half a minute, under a running node. The old code then dropped sound records in 7 of 42 runs, and this in none of 42.
The rule still went by chance, until [the probe was made strict](probe-misses-the-device.md).

## Cost

A failing read asks the device twice. A sound record that shares a unit with a bad sector is no longer taken for damaged and written elsewhere, so reading it waits for the device to fail first, until its file is cleaned.
On a file system that cannot bypass the cache nothing has changed: no call reads less than the kernel's unit there. The file is opened again by its name, so `/proc` is needed only if it has been renamed or removed.
No finite wait tells a sector that will be readable later from one that will not, so a long enough spell of errors can always pass for damage.

## Test

`a_bad_sector_whose_neighbours_fail_in_the_page_cache_costs_no_more_than_one_alone` in `crates/store/tests/store/sectors.rs`, and for the read itself
`a_read_past_the_cache_gives_any_bytes_of_a_file_that_is_unsynced_and_has_no_name` in `crates/store/src/files/direct.rs`.
