# A stop waited for all of the compaction before a heal

Fixed. The developer who added [that compaction](../../room-for-a-heal.md) had noted it.

## How it showed

A store that was told to stop before the first step still compacted all its garbage. In a large store that takes minutes, so a service manager would kill the node.

## Cause

It was part of the heal's first write, and a write is never cut short.

## Fix

It is a call of its own before that write, and asks before each step whether to go on. A stop leaves the write out and closes the store cleanly. The next heal compacts the rest.

The same now holds for the compaction before a heal on a disk that has less than 128 MiB free, and for that of a full disk. Either takes its reserve back before it ends.

A tester of that change found that a follower then gave up its pinned base: the store took the compaction that the stop had ended for one that had freed too little. A stop now ends that decision too.

## Cost

None. A stop still waits for one step or one snapshot, and for the compaction that is part of applying a block.

## Test

`a_stop_ends_the_compaction_before_a_heal_at_any_step_and_the_next_start_finishes_it` in `crates/store/tests/store/large_heals.rs`.
`a_stop_ends_the_compaction_of_such_garbage_at_any_step` and `and_that_of_a_full_disk` in `room.rs`.
`a_stop_that_ends_the_compaction_of_a_full_disk_does_not_cost_a_pinned_base` in `damaged_heals.rs`.
