# After a block was given up, one fault lowered the floor

Fixed in 0.5.0. A reader of the design suspected it, and a tester showed it on the real programs.

**How it showed.** A node gave up its block 60 for block 5 of another chain, and healed to block 45. After a kill, or one bad sector of the block log, `finalized` went back to 25 beside a late peer. `block` and `backup` could also say that damage had set the node back.

**Cause.** An opening guessed from numbers and signers whether the base was on the chain that had been given up. A base below that chain's end did not raise the floor.

**Fix.** The commit that declares a base, and the mark's note, say how many chains the node had left. An opening compares that number with the anchor's. The old guess is left only for the first opening of a folder of format 13.

**Cost.** Part of format 14. A node that has left a chain writes a few bytes more in each commit.

**Test.** `the_floor_of_a_new_chain_outlasts_a_kill_before_its_save_and_any_one_harm_after_it` and `the_mark_alone_keeps_the_floor_of_a_new_chain`, in `crates/store/tests/store/block_log.rs`.
