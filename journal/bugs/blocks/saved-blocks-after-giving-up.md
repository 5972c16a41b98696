# A node that has given up its block fetches saved blocks again after a crash

Open, and new in 0.4.0. A sweep of the simulator found it, in seed 840010837. It counts against promise 3.

**How it shows.** A node has given up block 5, and is healing to the other chain. It fetches and saves blocks 7 to 9 of that chain, and crashes. It opens with all three on its disk, and fetches block 8 again.

**Cause.** While a store's base is given up, its saved blocks may be of the abandoned chain. So the node uses one only when a trusted header, or that header's parent hash, names it.
After the crash the node knows only header 11. It asks for the headers between, but asks for the block at the same time.

**Who is affected.** A node that stops between `--give-up-block` and the end of the heal that follows. It costs at most the saved blocks. Nothing that was confirmed is lost, and no answer is wrong.

**Fix.** None was tried. The node could save with each block whether it came after the block was given up, or wait for the headers before it asks.

**Test.** `known_issue_a_node_that_has_given_up_its_block_fetches_no_saved_block_again_after_a_crash`, in `crates/sync/tests/traps/giving_up.rs`. The seed no longer shows the bug, since its draws change with every request that a node makes.
