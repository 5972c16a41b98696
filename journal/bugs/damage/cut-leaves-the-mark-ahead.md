# A trial that was taken back on a full disk left the store damaged

Fixed. The fix below has since been replaced, in part or whole, by [checking the root before the write](../../root-before-the-write.md): no block is on trial any more.

## How it showed

Seeds 2000000100181, 2000030000028, 2000030003314 and 2000030015302 of the simulator. With no damage at all, an opening said "00000044.log is missing". `backup` and `block` failed, and the node needed a repair. In the last seed that cost the whole state.
The first seed passed after a change that had only moved its faults.

## Cause

An opening cuts the writes of a trial off the log, and first moves the mark back. On a full disk that copies on write it cannot, so it removes the trial's files to make room. If there was still none, or the
power went, the mark named a file that was gone. Writing over the old mark had mended only the other disks.

## Fix

The mark's [note](last-commit-costs-the-root.md) says whether the writes after the last final commit are on trial. If so, an opening does not miss the files at the end of the log, which it would remove anyway.
If a crash came before the note said so, the trial has written next to nothing, and its files stay until the reserve or something else has made room for a mark.

At first each opening on a full disk wrote the note again. The seeds still failed, since a write that fails can tear it. It is now left alone unless the last final commit is another.

## Cost

None.

## Test

`a_trial_that_is_taken_back_on_a_full_disk_that_copies_on_write_leaves_no_damage` in `crates/store/tests/store/single_faults.rs`.
