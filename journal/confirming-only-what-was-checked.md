# A node confirms only the blocks that it has checked

**Problem.** `larkspur_submitBlock` succeeded for any block whose header led to the store's base by parent hashes. A node that had joined or healed to
that base had compared a root, and had never seen the block. So an empty block, signed with the root of a real one, was confirmed there and refused by a node that had its parent.
Reading the code showed a second way: blocks that are applied as one have only their last root compared, and a later one can overwrite what an earlier one left out.
`sync/tests/traps/confirmations.rs` stages both.

**Options.** None was timed. They differ in what a crash leaves.

| where the node notes what it has checked | |
|---|---|
| in the block log, after the commit | A kill between the two leaves a checked block that can never be confirmed. That is just when a validator sends it again. |
| in the block log, before each commit that is *not* checked | This was done for the block that ends a large heal. For all, it would add a sync to every heal and merged write, and the loss of that log would turn into a false confirmation. |
| one number in the commit: checked from here on | One heal or backlog would make the node forget blocks that it had confirmed. |
| **the last eight runs of checked blocks, in the commit** | Chosen. It needs no further sync, and damage can only make the node confirm less. |

A run has the hash of its last block, because a heal can take the store to another branch with the same numbers. The header that used to wait among the unchecked blocks is gone.
A folder of format 10 has no runs, so of its blocks only the last confirmed one succeeds again.

**The answer** is -32020 with the next block's number, which validators already had to follow. A block too old to be linked to the base used to get -32003. That code
says that a block was not applied, which the node cannot know, and it stopped a validator that was sending its blocks again in order. It now gets the same -32020.

**The cost.** A right block that the node applied together with others is not confirmed by that node. To compare each root would undo the gain of merging.

**Blocks that are written unchecked**, because more wait over a heal than fit, needed no change. A test now passes both limits, with and without a wrong block among them.

## Block 0

The first version also left header 0 unconfirmed, which validators submit once they have signed it. That block has no parent, and the state that `init` loaded is all there is to check.
`TestANodeJoinsAtHeaderZeroOnceTheValidatorsHaveSignedIt` caught it.
