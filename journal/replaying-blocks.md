# Blocks are replayed over an unfinished heal

**Status: partly replaced.** The blocks now wait until they give their root, none of them is confirmed, and a small heal is taken back: see [the root before the write](root-before-the-write.md).

**Problem.** A whole node missed some blocks, began to heal, and lost its only peer. Validators then handed it all 25
missing blocks. It applied none, and reported success for 24; after a restart, for all. Blocks were applied only to a
whole store, and `larkspur_submitBlock` reported success whenever the node was *not* one block short.

**Why the checks missed it.** Every test that submitted blocks gave them to a node that had never healed, and every
test that healed kept an honest peer to the end.

**Options.**

- *Go back to the last whole root.* A small heal leaves that root held, but a large one gives it up to bound memory.
- *Roll forward, as a download does.* That leaves an account with a debt as it is, because its slots may be only partly
  here. Tried in the store's model test: it ends at another root, and needs a peer to finish.
- *Replay.* A heal changes only leaves that later blocks change too, and a block sets leaves rather than adds to them.
  So if every stored slot is taken at face value, the blocks overwrite all that the heal wrote, and the store is whole
  once they reach the highest pivot. The store needs one more header, its *base*. Chosen.

Replay is not checked against a root, and need not be: hashes still come from the leaves, so a mistake costs a heal.
Blocks from peers are replayed as well as submitted ones.

**What was easy to get wrong.**

- A late range from a pivot below the base would undo a block that is never replayed again. Such replies are dropped.
- Each replay ends the heal pass. After a wrong block, every new block would do so for ever. So once the replay has
  passed the highest pivot and the store is still not whole, the base is given up.

**Submitting.** The call now waits for the engine's verdict. A submitted block is passed on only after it has been
applied, which costs its first hop that time. In return a block with a wrong root goes no further, and the validators
can sign the right one. A block that the node is past, and whose header it no longer has, gets an error: it may be any
block at all.

Checking the parent's hash showed that the tests' own fixture had been making a different header 0 for each node.
