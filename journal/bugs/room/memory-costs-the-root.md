# A long heal replaced the last complete root for want of memory, though the disk had room

Fixed.

## How it showed

A heal over a complete root became final after about 800,000 pages by default, or after far fewer if its writes were small. With its peers gone, the node then had no root.

## Cause

An opening kept all provisional writes in memory until it knew whether a final commit follows. It then held the root under them, with all that it takes to undo them. So a heal was made final before that could be too much.

## Fix

Replay keeps only where the provisional writes are, and reads them again, 256 KiB at a time (`recovery/pending.rs`). An opening gives up the held root as a running heal does, once undoing takes too much memory. The root stays on the disk.
At first it asked after each write, where a running heal asks before, and so could give up a root that was held. The fuzzer found that (seeds 80105 and 80121).

One more thing grew during a heal: the places of the code that no account names any more, since nothing was collected. That is now collected once it may take half of the memory for history.
The root under the heal keeps its code, because an opening stops short of the commits that drop it.

## Cost

An opening reads the provisional writes since the last snapshot twice. After a very long heal it does not serve the old root to peers, which before was gone altogether.

## Test

- `a_heal_leaves_the_last_root_on_the_disk_though_no_opening_has_the_memory_to_hold_that`, in `crates/store/tests/store/large_heals.rs`. It takes the place of a test that expected the root to go.
- `code_that_a_long_heal_leaves_unnamed_goes_from_the_memory_and_the_last_root_keeps_its_own`, in the same file.
- `a_root_that_is_held_under_a_heal_is_held_after_a_restart_too`, in the same file.
- `an_opening_takes_little_memory_however_many_writes_lie_over_the_last_root`, in `crates/store/tests/heal_memory.rs`.
