# A few seconds of read errors cost a confirmed root

Fixed. A tester of disk faults found it.

## How it showed

On btrfs, a device failed all reads for six seconds. The node took sound records for bad sectors, and dropped them. That was seen once, and has been repeated only on the simulated disk.

## Cause

A failed read counted as a bad sector if the first byte of any file could be read meanwhile. The first file tried was `mark`, which btrfs keeps with its metadata, in memory.
In the view of an earlier state that a repair tries, `mark` is a copy in memory on every file system. And one lucky read was enough, so a device that failed most reads at random passed too.

## Fix

The probe is a new file that is too large to be inline and cannot be compressed. It is synced, and read past the cache. Where nothing can be written, it is a place in a file of over a sector that is not a hole.
It must answer 16 reads in a row before and after each of the three retries. By arithmetic, independent errors at any rate then pass for a bad sector less than once in a billion times.

Three tests of random errors passed on the old code, since all failed reads must fail again, and they had many. It takes a store in which only one record fails.

## Cost

Each retry writes and syncs 8 KiB. A store whose files are all under a sector, and which cannot be written, reports a failing disk in place of damage.
A device that fails only some sectors for over a second, and answers all others, still cannot be told from one that has lost them.

## Test

`an_outage_costs_nothing_on_a_file_system_that_keeps_small_files_inline` and `a_device_that_fails_most_reads_at_random_costs_a_running_store_nothing` in `crates/store/tests/store/outages.rs`.
