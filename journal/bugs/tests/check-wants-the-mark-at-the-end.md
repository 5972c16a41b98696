# The simulator took a later root on the disk for a step back

Fixed. The check was wrong, and the node is unchanged.

## How it showed

Seed 105076354 failed with "a power cut would go back to 29". The node held 28, and had never held 29.

## Cause

The power went after the write that completed 29, and before the mark had passed it. The store next opened on a disk with 15 bytes free, could not move the mark, and so [ended the log there](../damage/mark-on-a-disk-that-copies.md).
The check opened a copy that had room, found 29, and wanted exactly the held root. Promise 1 says that a power cut leaves that root or a later complete one.

## Fix

The check is the same, except from an opening on a full disk until the next new root. Then the copy may have a later root, which must verify. A second copy, on a full disk, must hold the very root that the node holds, and read as the model does.

One check is stricter. A root that an opening holds now counts as held, so that no later opening may go back from it. Before, only a root that was reached while running did.

**Checked by a second person.** The old check was wrong: nobody had been told of 29, and the promise allows a later complete root. The new one excuses only a held root that is at the mark, and a step back
from a held root is refused as before. Three bugs were planted in the store. A mark that lags by one sync failed 30 seeds of 91, the same under both checks. An opening at the mark that removes
the mark, or the last log file, failed this seed at the very moment that is now excused. A fourth, an opening that ends at the mark although it has room, was caught by neither check in 217 seeds.

## Cost

None.

## Test

`a_store_that_opens_on_a_full_disk_may_hold_the_root_at_its_mark` in `testing/simulator/src/tests/` is the seed.
`a_later_root_on_the_disk_is_excused_only_if_the_mark_is_at_the_held_one` in `testing/simulator/src/promises.rs` shows what the check still refuses.
