# A node that has given up its block fetches saved blocks again after a crash

Fixed. It was new in 0.4.0. A sweep of the simulator found it, in seed 840010837, and again in seed 2400000000014. It counts against promise 3.

**How it shows.** A node has given up block 5, and is healing to the other chain. It fetches and saves blocks 7 to 9 of that chain, and crashes. It opens with all three on its disk, and fetches block 8 again.

**Cause.** While a store's base is given up, its saved blocks may be of the abandoned chain. So the node uses one only when a trusted header, or that header's parent hash, names it.
After the crash the node knows only header 11. It asks for the headers between, but asks for the block at the same time.

**Who is affected.** A node that stops between `--give-up-block` and the end of the heal that follows. It costs at most the saved blocks. Nothing that was confirmed is lost, and no answer is wrong.

**Fix.** The node takes a saved block once fetched links name it too, and does not ask for a block of that number until the links have come or no peer has them.

**Cost.** Peers that withhold the links delay those blocks by the 10 s that they have for any link.

**Test.** `a_node_that_has_given_up_its_block_fetches_no_saved_block_again_after_a_crash`, in `crates/sync/tests/traps/giving_up.rs`.
