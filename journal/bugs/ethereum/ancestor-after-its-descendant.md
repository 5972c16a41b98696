# A stream got an ancestor of its last head

One cause is fixed. A tester of root sources saw block 14 after 16 in a soak. That run was not traced, and may have been [the floor's fault](shorter-branch-drops-the-floor.md).

**Cause.** The list of heads knew nothing of the blocks that a heal had skipped. If a reorganisation then took the node back to one of those, it passed for the head of a new branch.

**Fix.** Each skipped block has a place in the list. If the node goes back to it, only the clients from before that place get it.
The roots that are held at a start now enter the list by the same rule as others, so none stays that the next one contradicts. The suspicion that they could be out of order was wrong: the store holds them ascending.

**Cost.** Up to 48 KiB.

**Test.** `a_skipped_block_that_the_node_goes_back_to_never_comes_after_its_descendant`, which fails without the fix.
