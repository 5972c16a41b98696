# A restart after a chain was given up dropped the new chain's saved blocks

Fixed for the blocks that parent hashes link to a trusted header. The simulator found it, at seed 2240, once other work had shifted that seed.

**How it showed.** The operator had given up the node's chain, and the node had saved five blocks of the new one while it healed. After a restart it fetched them again, against promise 3.

**Cause.** A base is given up on the disk only when the store is complete on the new chain. Until then no opening knows which chain a saved block is of, so each dropped them all.

**Fix.** Those blocks now wait, and each is taken in once a trusted header is that block's or its child's. A block below a gap is still fetched again, since nothing shows its chain.

**Test.** `saved_blocks_of_the_new_chain_outlast_a_restart_beside_a_base_that_is_given_up`, in the simulator.
