# A restart forgot a reorganisation of blocks that the store had not reached

Fixed. Found by a tester of clients and connectors.

**How it showed.** A node at block 3, or in its first join, heard that block 4 had been replaced. After a restart a late backend named the old block 4, and the node gave that as `latest`.

**Cause.** A new branch was [saved](restart-forgets-a-reorganisation.md) only if it left the store's own block.

**Fix.** The head after any reorganisation stays saved, in the place of [one that is being linked](stop-forgets-a-head.md). After a start the node follows no head that is dated before it, or that it has seen abandoned.

**The first version** dropped an abandoned block from the disk once the newest head was dated later, though that head was not the saved one. A tester of the fix found that.
Another showed that a later block of the abandoned branch still passed. So the saved head now moves on with the chain until the store is on the new branch, at one small sync for each block. It orders nothing while it is [dated ahead of the clock](future-head-lets-a-late-backend-in.md).

**Cost.** After such a start, not even the common ancestor is read until the source has got that far again.

**Test.** `restarts_do_not_forget_a_reorganisation_of_blocks_that_the_store_has_not_reached` and the one after it, which fail without the fix.
