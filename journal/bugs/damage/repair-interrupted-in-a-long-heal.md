# A repair that was interrupted lost the root under a heal of several files

Fixed.

## How it showed

On the simulated disk, a commit of a heal was damaged. A repair that was killed while it took the heal back, and was begun again, did not end as one that was left alone.

## Cause

The repair moved the mark back first. The files of the heal then lay after the mark, so the next repair took the note for a stale one. Without it, damage to a commit makes the heal final.

## Fix

A repair that has the note removes the writes first, and moves the mark last. In between the store says that it is damaged, which it was before.

## Cost

None.

## Test

`a_repair_that_is_interrupted_while_it_takes_back_a_heal_of_several_files_keeps_the_root` in `crates/store/tests/store/last_commits.rs`.
