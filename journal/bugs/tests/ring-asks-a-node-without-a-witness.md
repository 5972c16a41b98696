# The ring of two releases asked a node without a witness to vote

Open, so `upgrade-chunks` can fail by chance. The cause is partly inferred.

**How it showed.** `upgrade-chunks` failed once against 0.2.0, in the last CI of 0.4.0. A new node refused block 32 for 43 s, so that block was stale when it was confirmed, and no node was synced again.

**Cause.** The node had been killed just after a large block. Its only named peer, of 0.2.0, was not connected again for 43 s, probably because [it turns such a caller away](../../../docs/known-issues.md#nodes-that-stay-behind). No log shows that.
Its other peer was a witness at first, and was then restarted. A peer that is not named, and that first says that it holds nothing, is no witness until it brings news. So the node said `no_witness` and refused.

**Tried and undone** (`9cc1c050`). The story excused a caller in such a gap that refused with `no_witness`, and handed the block to the released node. A second reader found that weaker:
it would also excuse a new node that wrongly discounted a witness, or did not dial again. So the story is as it was.

**What is left.** Stage the gap on purpose, and find out whether the restarted peer should have become a witness. If so, the fix belongs in the node. If not, the story needs proof that the released node turned the caller away.
