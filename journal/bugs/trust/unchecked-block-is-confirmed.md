# A node confirmed a block that it had never checked

Fixed in 0.5.0. A reader of the design suspected it, and a tester showed it on the real programs.

**How it showed.** A node that had applied blocks 3 to 20 together rightly answered -32020 for block 20. After `--give-up-block` or one unreadable sector, and a restart, the same block succeeded.

**Cause.** One field was both the last confirmed block and the sign that the node had ever confirmed one. To keep that sign, giving up a chain and an opening after damage put any header there.

**Fix.** The anchor has a flag and a header. Only the save of a checked submission writes the header, and giving up a chain clears it.

**Cost.** After the loss of the block log a node knows that it has confirmed blocks, and not which was the last. A folder in which 0.4.0 had saved such a guess after damage keeps it until the next confirmed block, since nothing tells it from a true record.

**Test.** `a_block_that_the_node_has_healed_to_after_giving_one_up_is_not_confirmed_after_a_restart`, in `crates/sync/tests/traps/giving_up.rs`.
