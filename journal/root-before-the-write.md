# A block's root is known before any of it is written

**Status: stands.**

**Problem.** A plan keeps a record for each page that changes, so a large block was written in pieces and its root was compared afterwards. Blocks over a heal were not compared at all.
All that could then go wrong needed a way back. A block had five ways into the store, chosen in another crate, and each commit had four flags and three positions, which the engine copied.
Seven fixed bugs lay between those, and two were open: a wrong block that did not fit stayed for good, and [a wrong block was confirmed](bugs/blocks/block-confirmed-after-a-large-heal.md).

**Choice.** `root_after` works out a root and writes nothing. One `Store::apply` goes by that and by one durable `Position`. [The store](../docs/design/store.md#applying-blocks) has the rules.

**Options for the root.**

- *The planner, with its records thrown away.* Not built. A portion may end inside a page or a storage tree, and the next is planned against the store as it was. A branch that is left with one page
  makes a plan start again. So no portion's hashes are final.
- *A walk of its own* over the index, with the planner's merging of blocks, editing of pages and hashing. Chosen. Layout plays no part in it. The store's fuzzer compares it with the model at each block.

The walk is a second reading and hashing of the pages, for large blocks only. A wrong block that changes a slot in each of 29,500 contracts was submitted to a node with `--memory 256MiB`, three times
to each version in turn, on an overloaded machine. It was refused after 0.78, 1.05 and 0.87 s of processor time. The version that wrote it first had used 4.72, 4.37 and 3.37 s when the call
timed out. Five of the six calls with the right block timed out, so what it costs more was not measured.

**Options for a crash between the pieces of a submitted block.**

- *Go forward from the block log.* Not built. A disk that fills between the pieces needs the way back all the same. And `larkspur block` on the stopped node sees the parent, so the validators may
  sign another block for that number, which the node would then refuse.
- *Take the pieces back,* as a heal is taken back for a submitted block. Chosen. A peer's pieces do go forward, since the network has gone on with that block.

**Options for blocks over a heal.**

- *All wait, and are written as one run.* A heal that costs the base is large. The one that showed the wrong confirmation spans six blocks of nearly the largest size, and the block log has room for two.
- *Up to 8 MiB or 128 blocks wait.* Beyond that all but the last are written unchecked. Chosen. Each of those has a signed child, which is also what made a block final before.

**What was easy to get wrong.**

- Waiting blocks were first tied to the base by parent hashes. After two headers for one number, peers' blocks name the other, so the tip never moved and the engine applied them for ever. Simulator seed 331 showed it.
- The walk first used all cores for a large block. The test of a block's memory then failed in two of three runs on four cores, and passed on one. It uses one.
- A validator that gets -32020 submits the same block again, and a node confirms a block that it is already at. So the store remembers that its base was never checked.
- The block log let a new floor push out the waiting blocks, if they alone filled its budget. The store's fuzzer showed it.

**What stays.** A node that has *healed* to a header confirms that header's block without applying it. It has the root, and a peer served that.
