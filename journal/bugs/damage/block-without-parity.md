# A block was confirmed without parity on a full disk

Fixed. Known since parity was built, and shown by a tester on a real node.

## How it showed

A lone node confirmed a block that only just fitted. After a kill, one bad sector left it with no root. `backup` and `restore` also succeeded without the copy's parity or `vows`.

## Cause

A write went ahead if the disk had no room for its parity, so that compaction could free room.

## Fix

Such a write fails, and the mark stays before it. An opening takes the root of such a write, or writes anything after it, only if it can make the parity. A backup fails without its parity or `vows`.
Compaction needs no exception, since the reserve has room for parity. Only a file that has just its header is synced without, so that a full disk still opens.

## Cost

A disk is full sooner, by 1.7% of the write and at most two entries of 35 kB.

## Test

`no_root_is_declared_without_its_parity_however_little_room_the_disk_has` and `a_backup_that_succeeds_though_a_call_has_found_no_room_has_its_parity_and_its_vows` in `crates/store/tests/store/parity.rs`.
