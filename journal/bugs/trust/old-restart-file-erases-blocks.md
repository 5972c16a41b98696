# An old restart file erased blocks that were confirmed after it

Fixed in 0.5.0. It was a known issue, and a tester showed it on the real programs.

**How it showed.** A restart was rehearsed at block 3. The real node, at block 10, was started once with that file beside the rehearsal's node, and lost blocks 4 to 10.

**Cause.** A restart file gave up any block of the first validators.

**Fix.** It gives up only a block that is dated no later than the restart. The epoch's hash proves that date, also in the files of 0.4.0, so the file's form is unchanged. A renewed file has another date, and gives up nothing. A node with a later block says `unlinked`.
The first fix looked only at the node's highest block. A tester of the fix dated that one block an hour early, and the six rightly dated blocks below it were erased. The node now looks at its newest 2,048 headers, down to the restart's block.

**Cost.** A node whose block is dated after the restart needs `--give-up-block`: one whose validators went on, or whose block was dated ahead. So does a node on a chain that was given up which gets only a renewed file.

**Test.** `a_restart_file_gives_up_no_block_that_was_made_after_the_restart_and_accuses_nobody`, in `crates/sync/tests/traps/network_files.rs`.
For the early date, `a_block_that_is_dated_too_early_does_not_let_a_restart_file_give_up_the_later_dated_ones_below_it`.

## What is left

If the validators' clocks are so slow that every block since an old restart file is dated before that file, a start with that file still gives those blocks up. The node would have to record by its own clock when it took each block.
`known_issue_a_restart_file_gives_up_no_later_blocks_even_if_all_are_dated_before_it` shows that.
