# The simulator took a later root on the disk for a step back

Fixed. The check was wrong, and the node is unchanged.

## How it showed

Seed 105076354 failed with "a power cut would go back to 29". The node held 28, and had never held 29.

## Cause

The power went after the write that completed 29, and before the mark had passed it. The store next opened on a disk with 15 bytes free, could not move the mark, and so [ended the log there](bug-mark-on-a-disk-that-copies.md).
The check opened a copy that had room, found 29, and wanted exactly the held root. Promise 1 says that a power cut leaves that root or a later complete one.

## Fix

The check is the same, except from an opening on a full disk until the next new root. Then the copy may have a later root, which must verify. A second copy, on a full disk, must hold the very root that the node holds, and read as the model does.

One check is stricter. A root that an opening holds now counts as held, so that no later opening may go back from it. Before, only a root that was reached while running did.

## Cost

None.

## Test

`a_store_that_opens_on_a_full_disk_may_hold_the_root_at_its_mark` in `testing/simulator/src/tests.rs` is the seed.
`a_later_root_on_the_disk_is_excused_only_if_the_mark_is_at_the_held_one` in `testing/simulator/src/promises.rs` shows what the check still refuses.
